# One full disk kept stopping a whole run

- **Found by.** A model tester who wrote none of the code. [The fix of bug 321](a-short-stall-left-a-job-on-one-node.md) had caused it.
- **How it showed.** One disk of four was kept full while a transpose spilled, and tasks took over 10 s. The run was stopped six times in 100 s, and once began again from nothing. It showed in two runs of five.
- **Cause.** Three failures at a task stop a run, which was meant to be those of three nodes. A node that lacks room now comes back after 5 s, and as the only idle one it was given the same task.
- **Fix.** Nodes are counted. A node's rest doubles each time that it fails at the same task, so two that take turns come to rest together, and the run still ends.
- **Cost.** A disk that stays full for a while is tried less often.
- **Test.** `TestOneNodeThatKeepsLackingRoomStopsNoOthersTasks`, which fails without the fix. The tester's script was kept in one run, which proves little.
