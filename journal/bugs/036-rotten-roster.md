# One rotten copy of the roster made every other node exit

Found by a model tester that had written none of the code.

**How it showed.** One bit made a node's `roster.json` claim a restore. The others adopted it from a greeting, exited, and ignored every true roster afterwards.

**Cause.** The file had no checksum, and nothing could overrule a roster that claimed to be newer.

**Fix.** It has a checksum as its last field, as do `added.json` and `restore.json`. Files without one are still read. No true copy can be newer than a later read of the catalog, so that overrules it,
which also mends nodes that have saved a false one. A node exits for a restore only on the catalog's word.

**Cost.** One field in three files, which earlier releases ignore.

**Tests.** `TestNoFlippedBitInASmallFileIsBelieved` flips every bit of each. `TestAFalseRosterIsOverruledByTheCatalog`.
