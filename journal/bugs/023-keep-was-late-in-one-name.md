# `--keep` was late in a busy name

Found by a model tester that had written none of the code.

**How it showed.** Of 40 results of one name with `--keep 10s`, the last went 28 s late.

**Cause.** The janitor expires eight results at once, each conditional on the name's head. Every loser waited for the next round.

**Fix.** An expiry that loses that race is planned again at once. The janitor's other timers have no shared condition.

**Cost.** None.

**Test.** `TestAllTheDueResultsOfANameExpireInOneRound`, in `storage/store`.
