# Admission counted the room that is kept for the catalog as free

**Found by** a model, as a lead from reading.

**How it showed.** Four nodes on a 2 GiB disk admitted a job of 1.8 GiB, which left the catalog 41 MiB.

**Cause.** A node reported its disks' free bytes as the kernel gives them. Only the segments knew of the room for the catalog, for other programs and for ingest, and they refuse a result once it is being written.

**Fix.** The report leaves that room out, so the planner, the admitter and the bound on checkpoints all go by what a job may take.

**Cost.** Jobs are refused sooner. Where segments share a disk the room for ingest is overstated by up to 5% of it, since each one's share shrinks as the others fill.

**Test.** `TestAJobThatNeedsTheRoomKeptForTheCatalogIsRefused`.
