# `catalog found --into` said "brought back" without copying

- **Found by.** A model tester who wrote none of the code (bug 205).
- **How it showed.** After a restore with loss, the name had a listed version whose rows were long deleted, and lost+found had its later load. The command succeeded, and the name could not be read.
- **Cause.** The same as [in the trash](undrop-took-a-load-for-its-copy.md).
- **Fix.** The same. A true copy whose rows have gone since is refused too, with that cause.
- **Cost.** A repeat surveys the copy's files by name.
- **Test.** `TestAVersionWithNoRowsIsNotTakenForACopyFromLostAndFound` and `TestACopyWhoseRowsHaveGoneIsNotBack`.
