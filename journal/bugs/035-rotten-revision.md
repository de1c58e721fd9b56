# A rotten revision made members apply different commits

Found by a model tester that had written none of the code.

**How it showed.** A bit flipped in one record's `mod_revision` on the leader. An append was acknowledged, existed on that member alone, and went at its restart.

**Cause.** Conditions test that field, each member on its own database. The seal does not cover it, and nothing compared members.

**Fix.** Before a member answers, it checks against its index in memory the revision of each record that it returns, and of each that a commit's conditions tested.
A member that was not asked can still go its own way, so members compare [tallies](026-rot-hid-records.md) in each election timeout. At a difference each verifies its database, which ends the rotten one, and one that a majority contradicts ends anyway.

**Cost.** One look-up in the index for each record read, and a second read of each commit's conditions. A new call on the members' port.

**What it left.** A follower that had gone its own way could answer from that for about a second, until [a later fix](misled-follower-answers.md) moved the check to each read of the store.

**Test.** `TestAMemberWithARottenRevisionDoesNotGoItsOwnWay`.
