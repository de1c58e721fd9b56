# A conversion could lose a commit made amid a change of seats

- **Found by.** The model that [let a conversion do without a seat](dead-node-held-up-the-conversion.md), by reasoning. It was not shown on real processes.
- **How it showed.** In a test of the rule, three answers of four were accepted though only the missing node had the last commit.
- **Cause.** 0.2.0 could have had it witnessed by two of three, or three of five, while the roster said four. One missing node and one old disk then hide it. Other sizes keep a witness.
- **Fix.** Four seats whose roster has ever changed must all answer.
- **Cost.** Such a cluster must replace a dead node before its upgrade. Its empty disk and another's old one are then two faults, which is beyond the promise.
- **Other options and wrong guesses.** Nothing on the nodes that answer shows whether the missing one had heard of the change.
- **Tests.** `TestAConversionKeepsACommitMadeAmidAChangeOfSeats`.
