# A paused node took a disk for hung

- **Found by.** A model tester, once in 390 runs of the store's tests with their process stopped now and then.
- **How it showed.** A process that was stopped for over 5 s during a probe failed that disk when it woke. The disk returned at the next probe, at the cost of an audit.
- **Cause.** The probe's limit was one timer, which ran on while the probe itself stood still.
- **Fix.** `sleep.Await` counts a limit down in steps of 250 ms, so a pause costs one step. The catalog's directory and the survey of disks at a start had the same timer, and use it too.
- **Cost.** A starved process takes longer to call a disk hung.
- **Test.** `TestAPauseOfItsProcessDoesNotFailADisk`.
