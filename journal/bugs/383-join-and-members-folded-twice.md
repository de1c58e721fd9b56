# A set of jobs folded a join and its members

- **Found by** a model tester who wrote none of the code (bug 383).
- **How it showed.** The label's archives had 64 MHz of an observation of 32.
- **Cause.** The conditions find both, and only extracts were left out.
- **Fix.** The command leaves out each recording whose rows a found join reads, through nested joins and under later amendments, with a note. One that has been appended to since has other samples too, so it is taken, with a note.
- **Cost.** None. SQL and Python run the list that they are given.
- **Test.** `labels.txtar`.
