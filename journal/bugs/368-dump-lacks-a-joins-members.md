# The dump of every recording lacked a live join's samples

- **Found by** a model tester who wrote none of the code (bug 368).
- **How it showed.** Two bands were joined and dropped. `dump --kind recording --if-stale` skipped the join, never saw its members, and succeeded.
- **Cause.** The command took the listed versions for the live rows. A join keeps its owner's members alive in the trash, and conditions may find a join and not its members.
- **Fix.** The command chooses each join's members too, through nested joins, wherever they are. It holds the join, which lets it read them with no undrop. A `.join` file records the join, and `load` makes it again from that. A join whose member failed is a failure. See [A folder of dumps](../a-folder-of-dumps.md).
- **Cost.** One listing of the trash in a run that meets such a member. A `.join` file for each join.
- **Test.** `folder.txtar`, `refill.txtar`.
- **Also weighed.** A dump of the join as one plain recording. It would double the folder, and a join of mixed sidebands has no stored form.
