# A short stall left a job on one node

- **Found by.** A model tester who wrote none of the code (bug 321).
- **How it showed.** After the disks were full for 5 s, a job with seven of eight nodes did all the rest on the eighth.
- **Cause.** The nodes of a try that got nowhere were barred for the rest of the job, if even one other was up. Within a try, likewise, a node that had once lacked room got no more tasks.
- **Fix.** Such nodes are replaced only as far as there are others. One that lacked room is tried again after 5 s.
- **Cost.** A node whose disks stay full fails a few tasks every 5 s.
- **Test.** `TestAJobIsAsWideAfterAStallAsBefore`, `TestANodeThatLackedRoomGetsTasksAgain`. Both at first hung on 32 cores, where two nodes took every task and the test held those back. Their nodes now have one core each.
