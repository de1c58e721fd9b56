# Keyed cut-outs of one recording ran only the first

- **Found by.** A model tester who wrote none of the code (bug 268).
- **How it showed.** Each row of the tutorial's statement had the key `K/INPUT`, so all but the first were refused.
- **Cause.** The key took one job for each input for granted.
- **Fix.** Each distinct request of an input is numbered: `K/2/INPUT`, and so on.
- **Cost.** If the query's rows change between two runs, those that have moved are refused, naming the key.
- **Test.** `TestEachDistinctRequestOfOneInputHasItsOwnKey`.
