# Lost packets of 2- and 4-bit GUPPI were stored as data

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A filterbank had up to 130,000 times the noise there, while the note called them gaps.
- **Cause.** Runs of zero bytes were looked for only from 8 bits.
- **Fix.** They are gaps at any width, in a block whose `NDROP` says that packets were lost.
- **Cost.** Such a file that an earlier release stored differs from the same file now, and must be ingested under another name.
- **Test.** `TestLostPacketsOfNarrowGUPPISamplesAreGaps`.
