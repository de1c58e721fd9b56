# A slow index failed the test of a directory that is put back

**Found by** `make race`, once. `TestEarlierDirectoryPutBackIsNoticed` saw two probe files.

**Cause.** The earlier probe is removed as the index is made, and a mount waits only 200 ms for that. The test listed the directory at once. With no such wait it fails in the same way.

**Fix.** The test waits for the index, and then asks for the same five files.

**Cost.** None.
