# A guard's test sometimes passed without it

- **Found by.** The whole CI run.
- **How it showed.** `make guards` failed once, on `salvage-awaits-spare`.
- **Cause.** In 24 of 160 runs, the node to which the test moved the spare was that spare's own home. Another check then refused too.
- **Fix.** The test chooses a node that was no home, among nine. `make guards` also runs a test up to three times without its guard, and prints `weak` for each pass, since one failure shows that the guard is needed. A test must still pass at its first run with every guard.
- **Cost.** None.
- **Test.** `TestNoRowsOfAnAppendBecomeGapsWhileTheirSpareIsOutOfReach`. Nobody else has checked these two changes.
