# Python's dump to `/dev/stdout` replaced the file behind it

**Found by** a model tester that had written none of the code.

**How it showed.** A script that was run with `>> archive` dumped to `/dev/stdout`. The archive was replaced, and its earlier dumps were lost.

**Cause.** The path resolves to a plain file, which a dump replaces whole. The command had been mended, and Python had not.

**Fix.** Python writes to standard output's own descriptor if the path names that file.

**Cost.** None.

**Test.** `test_a_dump_to_standard_output_adds_to_the_file_that_is_there`.
