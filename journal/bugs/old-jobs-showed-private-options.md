# The jobs of an earlier release showed their private options

- **Found by.** A model tester who wrote none of the code (bug 299).
- **How it showed.** After an upgrade from 0.3.0, any user read the DM and time of every earlier job on private data.
- **Cause.** A job with no note of its privacy counted as public.
- **Fix.** A job that lists no IDs is shown whole only to its user and administrators, once the cluster has had private data.
- **Cost.** That also hides earlier jobs on public data, whose options `info` still shows for their results.
- **Tried or left.** Looking up each job's results would cost a read for each row of `jobs`, and says nothing once they have been dropped.
- **Test.** `TestAJobWhoseSignalsAreUnknownIsNotTakenForPublic`.
