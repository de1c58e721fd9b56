# A job stayed public after its signals were made private

- **Found by.** A model tester who wrote none of the code (bug 298).
- **How it showed.** After `set --project` on a recording or a result, outsiders still read the DM and time in its job.
- **Cause.** A job's privacy was fixed at its submission, from its inputs alone.
- **Fix.** A job also keeps the IDs of its inputs and results, and is judged by every later change to them. Nodes have those changes in memory.
- **Cost.** One read of the catalog for a request that shows others' jobs, and an ID for each signal in a job's record.
- **Test.** `TestNoReplyShowsAnOutsiderWhatIsPrivateNow`, `TestAJobWhoseSignalsAreUnknownIsNotTakenForPublic`.
