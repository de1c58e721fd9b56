# SELECTs were in no memory budget

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Eight sorts took a node with a budget of 1 GiB to 1.9 GiB.
- **Cause.** The limits were 16 statements of 256 MiB, whatever the budget.
- **Fix.** A SELECT asks for memory as it grows, 4 MiB at a time, and that is taken from the node's jobs: tiles spill, and fewer tasks start. When the shared part is used up, one
  statement at a time goes on in a reserve in which any can finish, and the rest wait. The library does not export the size of an engine's heap, so it is read by reflection; every test of a query fails if that breaks.
- **Rejected.** A fixed share would cost jobs a third of a 1 GiB budget with no SQL running. Taking 256 MiB for each statement beforehand would make `SELECT 1` wait for a sort.
- **Cost.** On a small node large sorts run in turn: the eight peak at 420 MiB, and took 200 s on a busy machine.
- **Test.** `TestQueriesWaitForMemoryAndAllFinish`, `TestMemoryThatIsSetAsideIsTakenFromTilesAndTasks`, `TestFreePagesMakeWayForWhatIsSetAside`.
