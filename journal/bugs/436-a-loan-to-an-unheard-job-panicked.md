# The admitter panicked when it lent a node to a job that it had not heard

- **Found by.** Two model testers who wrote none of the code. On 498 machines there were 116 panics in two seconds.
- **Cause.** A job's `Work` is nil after three seconds without a report, and `Lend` wrote to it.
- **Fix.** Such a job is lent nothing, since its driver would not hear of the loan.
- **Test.** `TestAJobThatIsNotHeardIsLentNothing`.
