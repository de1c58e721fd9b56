# A set's key gave the job of an old version

- **Found by.** A model tester who wrote none of the code (bug 248).
- **How it showed.** The manual's crontab line succeeded, and kept the old profile, after its scan was amended, appended to or ingested afresh.
- **Cause.** The key `K/INPUT` stood for a name, and a job did not say which version it had read.
- **Fix.** A job lists the versions that it reads. The node gives a key of that form a successor, `K/INPUT#2`, when its last job read another version than the name now means. So every client gains, old ones too. For an earlier release's job it compares times.
- **Wrong guesses, and paths not taken.** Putting the version in the key fails when an amendment is dropped: the first job is found, while the latest result is the amendment's. Refusing would fail the crontab each hour. Any other key still gives its one job, whatever has become of the input, since a retry of a lost reply looks just the same.
- **Cost.** One more read of the catalog for each job of a keyed set, and two for each earlier version's job.
- **Test.** `TestAKeyOfASetStandsForItsInputAsItIsNow`.
- **What a tester found in the fix.** A set whose results replace their inputs took its own result for a changed input, and filtered it again. Such a job now keeps its key. A `--so-far` job also stood for the finished scan, which has the same version; it no longer does. `TestWhichVersionsAJobStandsFor` has both.
