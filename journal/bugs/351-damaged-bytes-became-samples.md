# A spool's damaged bytes were stored as samples

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** 512 changed bytes, or a write that XFS had refused, were stored with success.
- **Cause.** Bytes were spliced to the disk, and never summed.
- **Fix.** Each run of up to 4 KiB has a CRC-32C, taken from memory and written before it. Bytes that fail become a gap, and their part is kept.
- **Cost.** 0.3% more on disk, and one more copy of each byte: see [the new spool](../the-spool-rebuilt.md).
- **Tests.** `TestDamagedAndMissingBytesAreLostAndTheirPartsAreKept`, `TestASpoolAfterAPowerCut/has_a_gap_for_changed_bytes`.
