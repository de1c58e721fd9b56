# An empty member counted as a copy

- **Found by.** A model tester who wrote none of the code (bug 209).
- **How it showed.** A node's catalog port was closed, so its member never got the log. Status gave it a vote, and another node was called safe to stop.
- **Cause.** A recovery makes a voter of every node that promised, and all went by Raft's list.
- **Fix.** Status, maintenance and the moving of seats ask each live node whether its member has a log and a leader. One that lacks them for 10 minutes yields its seat.
- **Cost.** Up to six greetings a second, from the node that moves seats.
- **Other options and wrong guesses.** The leader's record of progress would need a new call into etcd, and a way to find the leader.
- **Tests.** `TestAVoterThatNeverGetsTheLogIsIdle`.
