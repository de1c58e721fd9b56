# A long recording could not move while it grew

**Found by** a model tester. Release 73ec1df has it too.

**How it showed.** With 300 versions and two appends a second, `redistribute` had not ended after 150 s and 2,218 commits. After the loss of a node, the split of such a recording
logged "the signal kept changing", and its latest version kept one copy.

**Cause.** Each version of a chain moves by its own commit, and a lost race sends the move back to the first. Every one of those commits depended on the key that counts the recording's bytes,
which each append rewrites as it closes.

**Fix.** A move that leaves that key and the version's bytes alone no longer depends on the key (`Mover.SameRows`). It still depends on the version's record, which a drop or a change of owner rewrites.
The tester's move now takes 17 s and 329 commits.

**Cost.** None.

**Test.** `TestAMoveLosesNoRaceToTheCountingOfAppends`.
