# A repeated `extract` succeeded though that extract would expire

- **Found by** a model tester who wrote none of the code.
- **How it showed.** It was a suspicion, and a test bore out half of it. An extract with an expiry passed for a repeat, so its user could delete the original and lose both. One whose loss had been accepted was refused already, since that version has no fingerprint.
- **Cause.** The repeat checked the rows, and not the expiry.
- **Fix.** It is refused, with the command that keeps the extract.
- **Cost.** The statement that keeps a table's bursts fails for those that were given an expiry, and still makes the others.
- **Test.** `TestAnExtractThatWillExpireOrHasLostRowsIsNoRepeat`.
- **Also weighed.** Clearing the expiry would let a late repeat undo a later `set`.
