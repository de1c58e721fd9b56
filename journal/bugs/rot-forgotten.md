# Known rot was forgotten at a restart, and mended under one name only

**Found by** a model tester's reading of the code, and then shown by a test.

**How it showed.** After a restart the rotten file counted as a copy again. A file with two links was replaced under the one that had been read.

**Cause.** Rot was noted in memory, by name.

**Fix.** A `rotten-` file beside it keeps the note, and the file's other names are scrubbed.

**Cost.** A pass over the index at a tick in which rot is found.

**Tests.** `store/rot_test.go`.
