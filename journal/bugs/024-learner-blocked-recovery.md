# A crash during a rejoin stopped the catalog for good

Found by a model tester that had written none of the code.

**How it showed.** A node crashed while another's member was still a learner. Every node came back, and no request ever succeeded again.

**Cause.** A Raft learner has no election timer, so it never forgets its leader. It went on reporting one, and one such report puts off any recovery.
The empty members of a recovery are learners too. A report also had no age, so a paused member did the same.

**Fix.** A learner's word that it has a leader is not passed on. A member reports twice in each election timeout. After four silent ones its node
counts it as leaderless, and after forty kills it and starts another.

**Cost.** A node asks the others for a leader at each step of its rejoin. No format changes.

**Tests.** `TestALearnerThatKeepsALostLeaderHoldsUpNoRecovery` and `TestAPausedMemberHoldsUpNoRecovery`. Both stand-ins for Raft told every member at once that its leader had gone,
which is why no simulation met this. Their learners now keep it. The spin model says nothing of liveness, and is unchanged.
