# A worker that had lost the catalog repeated its tasks for ever

- **Found by.** The simulation, now and then: `seal-degraded-job,1,0,lose-catalog,call:job.join,1`.
- **How it showed.** A job repeated tasks until the node could reach the catalog again.
- **Cause.** Such a node still takes orders, and keeps the rows of its twins on its own disks. The driver counts no copy on a node without a lease, so it had each task run again, and gave it to the same node. Neither the seal nor the node that was down is needed.
- **Fix.** The maker of rows that don't count gets no tasks until it is back. A task whose rows are lost three times stops the try, with an error that names the nodes.
- **Cost.** None without a fault.
- **Test.** `TestAJobGoesOnWithoutAWorkerThatHasLostOnlyTheCatalog`.
