# A restore that had lost every seat never served

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Nodes 0 to 5 were lost with their rack. Nodes 6 to 11 founded a catalog from the backup and elected a leader, but every node went on dialling the lost six.
- **Cause.** A node learnt a new roster only by reading the catalog, or from a node that had. It looked for the catalog only at the seats of the roster that it knew.
- **Fix.** A node also looks for the catalog at its own member, while it runs one. The new members read the roster there, and greetings take it to the others.
- **Not chosen.** Having the coordinator adopt the roster as soon as the founder opens. That one line passes the same test. But the roster is not committed until a majority has the founder's log,
  and it would be saved and passed on, with its withdrawals. Nodes otherwise hold only committed rosters.
- **The model.** It leaves out restores with loss, and how a client finds a member. The fix changes no rule that it has, and `make model` gives the same verdicts.
- **Why no test saw it.** In the simulation of recoveries any node reached the catalog, wherever that ran. It now must dial one of its nodes.
- **Cost.** One more connection on a node whose seat has just been taken away, until its member stops.
- **Test.** `TestARestoreThatKeepsNoFormerSeatServes`, with a crash at each step.
