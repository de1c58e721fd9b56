# Only one of two twins checks its arithmetic

- **Suspected** by a model tester, from reading: losing the twin that checks might leave rows unchecked.
- **Verdict.** Not a bug, by the code and its tests; no fault was tried on real processes. A lost twin is run again, and `reports.add` fails the job unless the two have the same checksums.
- **Tests.** `TestOneOfTwoTwinsChecksAndTheOtherIsCompared` and `TestALostTwinIsRunAgainAndTwinsOnOneNodeAreCopied`.
