# Listing a queue of large requests killed nodes

Found by a model tester that had written none of the code.

**How it showed.** With 1,000 queued jobs of 80 kB each, ten users' `jobs --limit 5` took nodes to 2 to 5 GiB.

**Cause.** Every listing, every offer between admitters and the admitter itself read the whole queue in one call, which was hedged to every member. The queue was bounded in jobs, and not in bytes.

**Fix.** They read in pages that are sized by bytes. A listing keeps only what it will return, and a node makes one of over 4 MiB at a time. The admitter keeps one copy of each request. Large queued requests are limited to 32 MiB a user and 128 MiB in all, which also keeps the queue far from the 1 GiB at which it could not be read.

**Cost.** A listing of over 16 jobs takes more calls to the catalog. A large job can be told to retry before its user has 100 queued.

**Test.** `TestTheQueueIsBoundedInBytes` and `TestOnlyOneLargeListingIsHeldAtATime`, in `job/service`.
