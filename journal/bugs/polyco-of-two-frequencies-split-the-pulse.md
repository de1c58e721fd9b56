# A polyco of two frequencies split the pulse

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With blocks for 430 and 1410 MHz and a DM 0.02 from theirs, the pulse jumped by 420 µs in mid-fold, and `verify` passed.
- **Cause.** Blocks were chosen by pulsar, site and time alone, and nothing checked that one continued the last.
- **Fix.** `Fold.checkHandovers` compares the two phases wherever the block changes. Refusing every mixed file would also have refused folds that were right, and missed two runs of one frequency.
- **Cost.** Such folds are refused, and so is `verify` of one that is stored, which still exports. Blocks that follow each other at one frequency may still differ by 0.02 turn, as loose fits do. Two tests had blocks that jumped, and now have ones that nearly meet.
- **Test.** `TestAFoldWhosePhaseWouldJumpIsRefused`.
