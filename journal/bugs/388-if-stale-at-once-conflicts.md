# Submissions with `--if-stale` at once failed with `Conflict`

- **Found by** a model tester who wrote none of the code (bug 388).
- **How it showed.** Eight threads sent different scans to one name, and a third of their requests failed.
- **Cause.** All raced for one key, and gave up after five tries.
- **Fix.** The key depends on the input too. A try that has lost it to a rival is not counted, and is repeated after a pause.
- **Cost.** None.
- **Test.** `TestIfStaleAtOnceForOneNameAndInputAllGetThrough`.
- **It came back in SQL,** where a later fix's "overtaken" was not tried again as HTTP's clients do, and was reported as in doubt. A tester found that. `TestSessionsThatRenewCutOutsOfOneNameAllGetThrough` shows it.
