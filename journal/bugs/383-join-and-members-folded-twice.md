# A set of jobs folded a join and its members

- **Found by** a model tester who wrote none of the code (bug 383).
- **How it showed.** The label's archives had 64 MHz of an observation of 32.
- **Cause.** The conditions find both, and only extracts were left out.
- **Fix.** The command leaves out each recording whose rows a found join reads, through nested joins, with a note. If a member has been amended or appended to since, or the join is a third user's, it takes the members and leaves out the join. It takes both, with a note, only if it has not found all the members.
- **Cost.** None. SQL and Python run the list that they are given.
- **Test.** `labels.txtar`.
- **Failed first.** Members were matched by checksum. A tester showed that anybody's join then hid a scan's later amendment from its owner's hourly line.
