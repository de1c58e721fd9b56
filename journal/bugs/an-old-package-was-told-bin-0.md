# An old Python package was told that its slice began at bin 0

- **Found by.** A model tester who wrote none of the code (bug 267).
- **How it showed.** 0.3.0's package could not append a profile in mid-turn, and the error blamed the slice.
- **Cause.** A missing `first_bin` was taken for 0.
- **Fix.** The two are told apart, and the refusal says to upgrade.
- **Wrong guesses, and paths not taken.** Trusting a request with no `first_bin` would let a plain HTTPS program store bins at the wrong phases.
- **Cost.** That package still can't append in mid-turn.
- **Test.** `TestAnAppendInMidTurnMustSayWhereItBegins`.
