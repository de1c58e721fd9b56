# A job that could never fit filled the disks

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Two jobs each fitted alone. The second started when the first ended, filled the disks, and every ingest was refused for 50 s.
- **Cause.** Admission tested the disk only while some job ran, so that no job would wait for ever.
- **Fix.** It always tests the disk. A job that no end of another would make room for stays queued, bars nothing, and fails after 45 s, which is time for a drop's room to come back. That clock stops while some node has been down for under half an hour, since its disks may return.
- **The reports are late.** A node's free room is up to two seconds old, and 15 on the largest cluster, so the second job could start on room that the first had just taken. The admitter now counts what jobs have written since the oldest report as taken too.
- **Cost.** On nearly full disks, a job may wait for the next reports.
- **Not changed.** A job whose room is taken by an ingest after it has started still waits for 45 s.
- **Tests.** `TestAQueuedJobThatNoLongerFitsSaysSoAndFailsWithoutStarting`, `TestAJobThatCanNeverFitNeitherStartsNorHoldsAnyBack`, `TestNoJobStartsInRoomThatTheReportsDoNotYetShowAsTaken`.
