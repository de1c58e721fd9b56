# A GUPPI header that was cut after a card merged with the next

- **Found by.** A model tester that had written none of the code, as a suspicion.
- **How it showed.** With `DIRECTIO`, the next block was read from the wrong byte.
- **Cause.** Cards were read until `END`, whatever they repeated.
- **Fix.** A header whose first key comes again is not whole, and a structural key with two values is refused. A first block that is cut
  short is a gap, so `--start` dates the recording's true start.
- **Cost.** None.
- **Test.** `TestAGUPPIBlockThatIsCutShortIsAGap`.
