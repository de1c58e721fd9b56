# A slow index failed the test of a directory that is put back

**Found by** `make race`, once. `TestEarlierDirectoryPutBackIsNoticed` saw two probe files.

**Cause.** The earlier probe is removed as the index is made, and a mount waits only 200 ms for that. The test listed the directory at once. With no such wait it failed 29 runs of 30, mostly a step sooner, by deleting a directory in which the index was being made.

**Fix.** The test waits for the index after each mount, and then asks for the same five files.

**Cost.** None.
