# Python's `amend` never got past a change of its name

- **Found by.** A model tester who wrote none of the code (bug 262).
- **How it showed.** It failed as `Unavailable` after 10 s on a sound cluster.
- **Cause.** Every try had the revision that the first had been refused for.
- **Fix.** `amend` and `join` read it afresh for each try, under one request, as Go does.
- **Cost.** None.
- **Test.** `test_an_amendment_is_tried_again_if_its_name_changes_meanwhile`.
