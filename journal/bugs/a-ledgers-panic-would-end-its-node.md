# A panic in the ledger would have ended its node

- **Found by.** A model that reviewed the design, by reading. No input is known that panics.
- **Cause.** The ledger is solved on a goroutine of its own, outside the driver's recovery. The job would then have gone to one driver after another, and ended each.
- **Fix.** That goroutine recovers too, and posts the same error to the run.
- **Cost.** None.
- **Test.** `TestALedgerThatPanicsEndsOnlyItsRun`.
