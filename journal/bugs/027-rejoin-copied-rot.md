# Rolling restarts copied the leader's rot, and deleted the sound logs

Found by a model tester that had written none of the code.

**How it showed.** One old record rotted on the leader. Each node that was rebooted copied it, and deleted its own log. The first read ended every member, and no founder passed its check.

**Cause.** etcd sends its database file as it lies. A member that joined checked nothing for an hour.

**Fix.** A member [verifies](026-rot-hid-records.md) each database that it is sent before it answers from it. One that joins also compares its tally with the others', and only then
counts as having a log, is promoted, and deletes the old one. A leader verifies its own database for each new learner, so it is the rotten leader that goes.

**Cost.** A rejoin reads every record once more, and so does the leader meanwhile.

**Test.** `TestARejoinDoesNotCopyTheLeadersRot`.
