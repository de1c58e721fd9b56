# The fold of an old version ended last, and became the latest

- **Found by** a model tester who wrote none of the code (bug 377).
- **How it showed.** A scan was amended during its fold. The export then wrote only the old fold, and left out the new one as replaced.
- **Cause.** Jobs end in any order, and both the name and the export took the later commit for the newer result.
- **Fix.** A job with `--if-stale` fails at its commit if a later such job has put another result in its slot. A request makes its own job while an earlier one would displace what is stored. The export compares versions and submissions.
- **Cost.** The overtaken job's work is wasted, and it counts as failed.
- **Test.** `TestAnEarlierJobThatEndsLastTakesNoCurrentResultsPlace`.
- **Also weighed.** Cancelling the old job at the new one's submission loses both if the new one fails, and two lines could cancel each other for ever. Waiting for the old job holds nodes that it may need. The first try refused the fold of a purged scan whose name another night's had taken, which would have been a loss. The second let such a job land on top, which a tester found. It now stores its result with its own ID after the name.
