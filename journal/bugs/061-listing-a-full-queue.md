# Listing a queue of large requests killed nodes

Found by a model tester that had written none of the code.

**How it showed.** With 1,000 queued jobs of 80 kB each, ten users' `jobs --limit 5` took nodes to 2 to 5 GiB.

**Cause.** Every listing, every offer between admitters and the admitter itself read the whole queue in one call, which was hedged to every member. The queue was bounded in jobs, and not in bytes.

**Fix.** They read in pages that are sized by bytes. A listing keeps only what it will return, and a node makes one of over 4 MiB at a time. The admitter keeps one copy of each request. Large queued requests are limited to 32 MiB a user and 128 MiB in all, which also keeps the queue far from the 1 GiB at which it could not be read.

**Cost.** A listing of over 16 jobs takes more calls to the catalog. A large job can be told to retry before its user has 100 queued.

**Test.** `TestTheQueueIsBoundedInBytes` and `TestOnlyOneLargeListingIsHeldAtATime`, in `job/service`.

## The admitter's copy was outside the budget

The script failed once more, on a crowded machine: the admitter's node reached 1,346 MiB, where the manual allows 1,326. It had 1,294 before anyone listed anything.

**Wrong guess.** Its jobs list both times and bands, and such jobs had just begun to be zapped by `filter`. But the filter's memory is counted, and a heap profile showed none of it.

**Cause.** Three quarters of that node's heap was the admitter's copy of the queue: 100 MB, which the collector's headroom made 280. It was bounded, but lay on top of the budget. So the script failed whenever jobs also filled the budget in time.

**Fix.** The admitter sets aside twice its records' bytes, as SQL does for its results, up to a quarter of the jobs' memory. **Cost:** that node runs fewer tasks at once while over 2 MiB is queued.

**Test.** `TestTheAdmittersCopyOfTheQueueComesOutOfItsBudget`, which fails without the fix.
