# A pipe's fault was blamed on the next file or block

- **Found by.** A model tester who wrote none of the code, in the rebuilt spool.
- **How it showed.** A blank or rotten DADA header, a stray byte, a wrong digit of `OBS_OFFSET`, a file cut within its header and a wrong second `BLOCSIZE` each stored samples in the wrong place, and left out a sound neighbour.
- **Cause.** An overlap was always the later file's fault, and a header that was not found was taken not to be there. The first GUPPI block always yielded to the second.
- **Fix.** Where a file should end, the reader looks ahead to the next header before it goes on. Damaged bytes are searched for a header's text, though never stored. A header that opens twice was cut short. The third block decides between the first two.
- **Cost.** A damaged DADA spool is searched to its next header, and so may be read twice.
- **Tests.** `TestAFaultIsBlamedOnItsOwnFileOrBlock`, `TestLostBytesAtTheEndOfADADAFileHideNoHeader`.
