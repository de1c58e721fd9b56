# Repeated keys filled a user's queue with jobs that did not exist

- **Found by.** A model tester who wrote none of the code.
- **Cause.** A job is offered to the admitter before its commit shows that its key is old. The offer then kept its place and its nodes for two to four seconds.
- **Fix.** An offer is withdrawn whenever its job is known not to have been written.
- **Cost.** One call to the admitter for each such submission.
- **Test.** `TestARepeatedKeyLeavesNothingInTheQueue`.
