# An upgrade ignored the memory budget

- **Found by.** A model tester.
- **How it showed.** The node that ran the migrations needed up to 1 GiB more for each million versions.
- **Cause.** Four migrations reason about all the versions together, and kept some thirty Go maps with an entry for each version or signal.
- **Fix.** Those maps are on a shelf (`base/shelf`): SQLite's cache and some decoded values, 64 MiB in all, over a scratch file that is made only if they overflow.
  Its pages are checked as they are read back, and no migration commits once it has failed. Four pages of the catalog are decoded at once, and no longer one for each core.
- **Cost.** With 100,000 versions of format 1, on four cores, those migrations took 68 s, of which a profile gives the shelf about 25. Its file reached 135 MB. That is one run.
  A large catalog's upgrade now needs that room on one disk of the node that runs it, and otherwise waits and says so.
- **Left.** A single result's list of sources, and the numbers of one name's versions, are still in memory.
- **Test.** `TestAnUpgradeKeepsNothingInMemoryForEachVersion`, `TestAnUpgradeWhoseScratchFileFailsCommitsNoGuess`.
