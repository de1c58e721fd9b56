# A flapping node was barred, though no other would do

- **Found by.** A model tester who wrote none of the code (bugs 181 and 195), and the project's own tests.
- **How it showed.** On three nodes, with one marked as flapping and one dead, rows kept one copy. A drain stuck likewise, and in racks of 3, 3 and 2 a seal failed.
- **Cause.** Flapping for long made a site unfit, as a failed disk is.
- **Fix.** One decision, `Housed.Bars`, makes it the last resort for a file that must move. A flapping home keeps its own file until that move has ended. A seal uses it if there is no table without it, and the janitor mends files on it.
- **Cost.** Such a copy may move again later.
- **What else was weighed.** The first try sent a whole group to a flapping node where parts of it would have fitted on sound ones, which an old test caught.
- **Test.** Those in `store/lost_and_flapping_test.go`.
