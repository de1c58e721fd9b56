# A copy from lost+found came back in a project that it had left

- **Found by.** A model tester who wrote none of the code (bug 285).
- **How it showed.** A recording was moved to another project with `set`. It came back from lost+found in the first, whose members read it.
- **Cause.** For a signal that the catalog had forgotten, the top page was believed, and no `set` rewrites that.
- **Fix.** Such a copy, and the forgotten ID, get the project `lost+found`. The command says whose the copy is, and who may read it. A found result also keeps any embargo of a source that its page has and the catalog has lost.
- **Cost.** Its owner or an administrator must `set` the project of each such copy.
- **Test.** `TestAPageInLostAndFoundUndoesNoSet`.
