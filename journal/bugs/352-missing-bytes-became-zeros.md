# A spool's missing bytes were stored as valid zeros

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After a power cut, or Ctrl-C on a full disk, the only way to send a spool stored zeros with no gap.
- **Cause.** The spool padded its holes, and no reader heard of it. Empty files made a spool seem longer than it was.
- **Fix.** A read says which bytes are lost, and each format makes gaps of just those samples, or of the frames and blocks that they spoil. A spool ends at its last byte. Lost bytes of DADA may have held a header, so they are judged by how they looked, by the next header and by `FILE_SIZE`.
- **Tests.** `TestASpoolAfterAPowerCut`, `TestAFullDiskLosesNoByteAndInventsNone`, `TestASpooledPipeStoresAllThatIsSoundAndKeepsTheRest`. Two cases are still open, in `TestWhatALostDADAHeaderStillCosts`: a last header that is lost as zeros, in a pipe with no `FILE_SIZE`, shifts that file's samples, since nothing shows that it was there. And a spool whose first header is lost can't be read.
