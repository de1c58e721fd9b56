# A range of DMs with a far reference cut a burst away

- **Found by** a model tester who wrote none of the code.
- **How it showed.** A burst in the first 1% of a recording was in no result, where a list of DMs kept it.
- **Cause.** The shared axis was allowed to lose 1% of each DM's times, which is 36 s of an hour.
- **Fix.** It may lose no more than the band's own sweep, as a reference in the band does.
- **Cost.** Most ranges of a whole recording at infinite frequency are refused, and must be lists. A stretch that every DM has is taken as before.
- **Test.** "a narrow range" in `TestASharedAxisIsRefusedIfItsReferenceCostsItTimes`, which had asserted the loss.
