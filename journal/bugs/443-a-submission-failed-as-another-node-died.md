# A submission failed as another node died

- **Found by.** A model tester who wrote none of the code. It hit about 1% of the submissions around a kill.
- **Cause.** `Planner.Fit` said in its comment that a changed cluster gives a conflict, after which a submission is priced again. It gave `unavailable`.
- **Fix.** It gives a conflict.
- **Test.** `TestASubmissionIsPricedAgainIfItsNodesHaveChanged`.
