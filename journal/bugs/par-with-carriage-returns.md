# A par file with CR-only line ends was refused for the wrong cause

- **Found by.** A model, while it fixed [the byte-order mark](par-with-a-byte-order-mark.md).
- **How it showed.** "There is no spin frequency, F0". A file that began with F0 was taken to have nothing else.
- **Cause.** The file was read as one line.
- **Fix.** Such an ephemeris, polyco or predictor is refused with the cause and a command that converts it.
- **Cost.** None.
- **Test.** `TestLinesThatEndInCarriageReturnsAreRefusedAsSuch`.
