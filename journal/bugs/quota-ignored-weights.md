# Quotas and usage ignored weights

- **Found by.** A model tester who wrote none of the code (bug 306).
- **How it showed.** Profiles took 19.5 MB of a quota of 10.
- **Cause.** Only the samples' streams were counted.
- **Fix.** A result that may have weights counts for what it stores. The migration `charges` does the same for stored results.
- **Cost.** Users may find themselves over their quotas after the upgrade. Whether a result has weights is known only at its end, so a job that fits without them is refused at its commit.
- **Test.** `TestAQuotaCountsAllOfItsUsersResults`.
