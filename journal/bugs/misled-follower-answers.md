# A follower that rot had misled answered for about a second

Noted by the model that [fixed rotten revisions](035-rotten-revision.md), and shown in a test by another. It was not shown on separate processes.

**How it showed.** A bit flipped in a record's revision on a follower, which then refused a commit that the others applied, or the reverse. A read through it missed the acknowledged commit, until the members next compared tallies.

**Cause.** A commit's conditions were checked against the index only by the member that was asked for the outcome, and only afterwards.

**Fix.** etcd reads and applies through `checkedStore`, which checks every record as it is read. So each member ends before it acts on a rotten one. This replaces the inspection of answers.
It also refuses a record whose version one bit has turned into a lease, which a backup would have left out.

**Weighed and dropped.** Holding a follower's answers until a majority bears out its tally costs a round of calls just when the leader is slow. Having only the leader answer leaves a misled follower that is then elected.
etcd's public `Restore` can put a checking backend under the store, but it rebuilds the index, and races with the next snapshot.

**Cost.** etcd has no hook for this, so two unexported fields are set by reflection, in `unexported.go`. A version of etcd that changes them fails every test that starts a member.
Followers make one more look-up in the index for each condition, and the member that is asked reads the conditions once instead of twice. Not timed. No format or protocol changes.

**Left over.** A watch that had fallen behind read its changes past the store. That is [another bug](late-watch-misled-by-rot.md), since fixed.

**Test.** `TestAMemberThatRotHasMisledDoesNotAnswer`. Its member now has a process of its own, since the right outcome is that it ends.
