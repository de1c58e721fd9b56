# The janitor's node crashed as another was added

**Found by** `make test` on two cores. It came with the record of what `lost+found` does without, and was never released.

**Cause.** The janitor read the roster and then asked every node. One that was added in between did not answer, and was looked up in the older roster.

**Fix.** Such a node is passed over, since it has no files yet.

**Cost.** None.

**Test.** `TestASilentNodeThatIsNewerThanTheRosterIsNotNeeded`.
