# A seal around lost rows gave up what was left of them

- **Found by.** A model tester who wrote none of the code. [That seal](a-lost-piece-stops-a-new-seal.md) had made the first two, and 7ae9a93a had only the last.
- **How it showed.** Three ways.
  1. A stripe lost more than *m* files, and the janitor sealed the rest afresh. Old disks that were then put back were emptied, and the rows stayed lost. It took a version with a spare of copies, an open append, or an append placed by hand.
  2. The sound pages of a damaged piece could no longer be read, and `accept-loss` made gaps of them.
  3. Three files that had rotted in different pages counted as lost.
- **Cause.** The old stripes were kept only as the version's spare, and a version has at most one: none if it is open or has copies. A search for a piece's older files passed over damaged ones. A decoding gave up a member for one bad page anywhere in its window.
- **Fix.** A holding that lists lost rows keeps the one that it replaced, as its `Former`, whatever the version's spare is. Stand-ins, the original and the test of what is lost all look there.
  A former goes with its holding, or once the version lacks nothing. One that holds up a drain counts as stripes that must go. Reads and `accept-loss` take what they can from damaged older files. A decoding that fails goes on page by page.
- **Cost.** Each seal around a loss keeps one more set of parity, until all the rows are back or the version is dropped. A decoding of a stripe that is lost fails twice.
- **Tried or left.** Preferring the old stripes to the copies as the spare would have lost whatever an old disk had of the copies. Not sealing at all in those cases would have left the stripe's other pieces with one copy.
  A drain that needs a narrower code still frees the old stripes. An open append that is behind a move, and only takes another base, has no new holding to keep a former.
- **Still open.** `accept-loss` decodes no page of a piece that can't be decoded whole, as another model tester showed. Only the whole has a checksum, and no member is left over to check a page by.
  A source can be wrong though its pages pass, so such pages could be wrong samples where there are now gaps. That was not built. The old version keeps its files. `TestTheDecodablePagesOfALostPieceAreSalvaged` is expected to fail.
- **Test.** `store/former_test.go`.
