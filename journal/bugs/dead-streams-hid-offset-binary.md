# Dead streams hid offset binary

**Found by** a model tester that had written none of the code, in trying to break [the survey of codings](121-dada-offset-binary-missed.md).

**How it showed.** Offset binary with one polarisation filled with zeros was stored as two's complement, with no note.

**Cause.** All streams share one histogram, and a pile at code 0 looks like two's complement.

**Fix.** Code 0 counts for at most twice its larger neighbour. With only that, 16-bit samples were refused as big-endian, so the test of byte order discounts it too.

**Cost.** None. **Test.** `TestADeadPolarisationDoesNotHideTheCoding`.
