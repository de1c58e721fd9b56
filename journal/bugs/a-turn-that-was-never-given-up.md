# A member stayed on the system disk, since another kept the turn to restart

- **Found by** `TestAMemberGoesBackToADiskThatIsMountedLate`, which failed once in CI and then passed 30 of 30 alone.
- **Cause,** by reading. Members take turns to restart, by holding a name in the catalog. Its holder tried for one second to give it up, and the claim otherwise lasts as long as its node.
  The test kills the second member just as the first has moved, so the catalog can be away for that second. The first then kept the turn for good. The migrator's name had the same fault.
- **Fix.** `View.giveUp` goes on trying in the background, under the claim's fence.
- **Test.** `TestANameThatIsGivenUpWhileTheCatalogIsAwayGoesToAnother` fails without it. We have no log of the failure in CI, so that it had this cause is an inference.
