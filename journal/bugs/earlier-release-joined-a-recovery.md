# A node of 73ec1df joined when it started with the upgraded ones

- **Found by.** A model tester that had written none of the code.
- **How it showed.** One machine missed the new binary. It joined and served, and then panicked in a write. No data was lost.
- **Cause.** Only this release's members [refuse an earlier one](028-old-release-joined.md). The node took part in the recovery, and so had a member of its own.
  The opposite case was unguarded too: an upgraded node joined a catalog that earlier ones ran.
- **Fix.** The paths of a recovery's calls name the protocol, so each release finds the other's nodes down. A member names its protocol in each grant of a lease, and a node that gets none stops, with the cause.
- **Not chosen.** Refusing the old paths as `denied`. That ends a node of 73ec1df, so one upgraded machine would have ended a whole running cluster.
- **Cost.** Protocol. A cluster of three waits until all three have this release, and says so.
- **Tests.** `TestANodeOfAnEarlierReleaseHasNoPartInARecovery`, `TestANodeDoesNotJoinTheCatalogOfAnEarlierRelease`. Neither runs 73ec1df. Both cases were also run with its binary.
