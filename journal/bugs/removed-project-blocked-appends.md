# A removed project blocked appends to its signals

- **Found by.** A model tester who wrote none of the code (bug 305).
- **How it showed.** One error said to give the signal's project, and the next that there was no such project.
- **Cause.** An ingest required its project to exist, even if the signal had it already.
- **Fix.** It no longer does in that case.
- **Test.** `TestAnAppendMayNameItsSignalsProjectOnceThatIsRemoved`.
