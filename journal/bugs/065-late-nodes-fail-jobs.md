# Nodes that started a minute late failed running and queued jobs

Found by a model tester that had written none of the code.

**How it showed.** After a power cut, with two of six nodes 60 s late, most of ten jobs failed for good.

**Cause.** A job with no checkpoint waited only 45 s for its rows, whatever the reason.

**Fix.** For 30 minutes after its own node starts, a driver does not count the time while another is down that may have stopped with it: one that has been down ever since, or any if the job is older than the start.

**Cost.** Such jobs keep their reserved memory while they wait. Nodes that go down later still fail a new job after 45 s.

**Test.** `TestAJobWaitsForNodesThatStartLate`, in `job/service`.
