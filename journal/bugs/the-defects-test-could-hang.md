# The simulation's test of defects could hang

- **Found by.** The whole CI run.
- **How it showed.** `TestDefectsAreCaught` met its watchdog in about 2 runs of 100, with "the clock has stopped".
- **Cause.** The clock ran. The planted defect had lost a manifest page, `check` was unavailable for ever, and `ExpectTwoCopies` retried it with no limit.
- **Fix.** It gives up after the harness's usual timeout, and records a miss.
- **Wrong guesses, and paths not taken.** The first guess, from the stack, was a busy loop in `Snapshot.Check`.
- **Cost.** None.
- **Test.** It then passed 305 runs in a row, of which two took that path.
