# An append showed a project samples that were private to their owner

- **Found by.** A model tester who wrote none of the code (bug 292).
- **How it showed.** Without `project=`, Python appended samples of an `@owner` signal to a project's.
- **Cause.** The check let a user's own samples into any of their projects, against the manual.
- **Fix.** That exception has gone.
- **Cost.** Whoever has had an `@owner` signal must name the project in such an append.
- **Test.** `test_samples_that_are_private_to_their_owner_do_not_reach_a_project_unasked`.
