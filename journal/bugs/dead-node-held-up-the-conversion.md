# One dead node held up an upgrade from 0.2.0

**Found by** a model tester. The gate waits for no dead node, but the catalog's conversion comes before it, and waited for every seat.

**Why it need not.** It accepted a seat with an empty disk, which tells no more than a silent one. A commit of 0.2.0 was witnessed by a majority, so a read quorum of witnesses knows of it even if one has an old disk.
The chosen log must still reach all that they witnessed.

| Option | Verdict |
|---|---|
| The rule by which 0.2.0 restarted | It counts a blank witness, and [the model](../catalog-model.md) lost commits as three witnesses became four. |
| Any read quorum that remembers a commit | Two of six could be missing. They could be two of the three members, still running 0.2.0, and answering from an old catalog. |
| **That, with one seat missing at most** | Chosen, and the only one built. |

**What the trial showed.** With a dead member, clusters of four and six nodes were upgraded, read whole, and took the member back. With that node left running under 0.2.0, the catalog was converted,
but versions with a copy on it were not. The node kept renewing its lease, which the recovery had carried over, and so counted as up. One of 0.3.0 counted as up too.
Members now refuse another release's renewals, and all was read within 10 s.

**Not covered.** This was reasoned and sampled, and not modelled. A commit could be lost if 0.2.0 crashed in the midst of a change of seats and was never started again, and then one seat is missing and another has an old disk. A restart of 0.2.0 had the same risk.

**Tests.** `TestAConversionDoesWithoutOneSeat`, `TestAConversionWithoutASeatKeepsTheLastCommit`, `TestANodeOfAnEarlierReleaseCanNeitherJoinNorCommit`. The stored clusters of 0.2.0 have three seats, so no test runs this on real files.
