# A follower that rot has misled answers for about a second (open)

Noted by the model that [fixed rotten revisions](035-rotten-revision.md), and shown in a test by another. It has not been shown on separate processes.

**How it shows.** A bit flips in a record's revision on a follower, which then refuses a commit that the others apply, or the reverse. A read through it misses the acknowledged commit, until the members next compare tallies.

**Cause.** A commit's conditions are checked against the index only by the member that is asked for the outcome.

**Not fixed, and no fix was tried.** etcd has no hook before it applies an entry. A follower could hold each answer until a majority bears out its tally, at the cost of a round of calls just when the leader is slow.

**Test.** `TestAMemberThatRotHasMisledDoesNotAnswer` is expected to fail. It has one member, which applies a commit without being asked for it and compares with nobody, so that it does not race the comparison.
