# With many users, a small job waited for the whole queue

Found by a model tester that had written none of the code.

**How it showed.** With 24 users' batches queued, a job of 0.1 s took 36 s.

**Cause.** Each user's jobs fall due at an eighth of the cluster's speed. With more than eight users the whole queue becomes overdue, and nothing passes an overdue job.

**Fix.** Deadlines count from a clock that slows to one user's share while any job is pressed (`admit.Lag`). While no job has used all but four of its lengths, nothing changes.

**What failed.** With that alone, small jobs from ever new users, at 1.4 times the cluster's capacity, held a job of 5 s for 211 s, and the test of starvation failed. The clock therefore also gains the length of each new job whose user has no other. A larger factor for more users was not tried: by arithmetic it fails when they arrive one by one.

**Cost.** A large job can be passed for longer than eight of its lengths while other users' batches are queued, as its fair share implies. Many single large jobs that arrive during such a night can still delay small ones, by about their own work.

**Test.** `TestASmallJobPassesTheBatchesOfAnyNumberOfUsers`, in `job/admit`. With 240 large jobs of 9 s, small ones took up to 2,015 s before, and under 9 s after.
