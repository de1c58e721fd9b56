# A bit that flipped during a rebuild was stored

- **Found by** a model tester who wrote none of the code (bug 394). Bits were flipped in the memory of a node that was being refilled, and reads then gave wrong bytes.
- **Cause.** `Restore` tested no checksum of a plain copy, and gave the disk no CRC. Parity had the same gap after its test of decoding.
- **Fix.** See [checksums from end to end](../checksums-from-end-to-end.md).
- **Cost.** A repair or a move takes one XXH3 and two CRC-32s of each piece.
- **Tests.** `TestARebuildDoesNotSpreadAWrongLastCopy` shows the checksum, and the segment's tests of `Checked` show the CRC. The tester's script flips real bits.
