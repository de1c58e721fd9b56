# Which reads may skip the witnesses

This is the design of release 0.2.0, which [recovery from a quorum of logs](catalog-recovery.md) has replaced.

A member shows nothing until the witnesses have it ([why](catalog-amnesia.md#showing-only-what-is-witnessed)). To spare most reads that wait, it
answered at once if the answer had been the same at its last witnessed revision.

## The problem

`TestAnUnwitnessedCommitIsShownToNobody` failed once in CI: "a read saw the deletion". It had passed in every run before, and three checks under faults had
found nothing. Run alone and many at a time, it failed 102 times in 240.

Equal answers at two revisions say nothing of those between. A key is made, and a follower has that witnessed and acknowledges it. The leader's own
last round is older. The key is then deleted, unwitnessed. It is missing at both of the leader's revisions, so the leader said "missing" at once.
If that deletion were then undone, a reader would have seen a state that never was. The collector of files reads use keys by the same path.

## Options

Both were built, and both pass the test, which was not changed. The second passed 480 runs of 480.

1. **Count** the keys at every revision since the last round (`f7747fc`).
2. **Wait**, unless each answer is one key that is present and older than that round (`a943bdd`).

`BenchmarkReadsBesideCommits`: six nodes, about 200 commits a second to another key, three runs of each in turn, in ms.

| | Missing key, p50 | Missing key, p99 | Listing, p50 |
|---|---|---|---|
| Before, and wrong | 2.6, 2.6, 2.2 | 7.3, 7.2, 5.7 | 2.8, 2.8, 2.4 |
| Count | 2.6, 2.6, 2.0 | 6.8, 7.5, 5.1 | 2.8, 2.9, 2.2 |
| Wait | 4.3, 3.2, 1.8 | 11.7, 10.0, 4.9 | 3.5, 2.9, 2.0 |

Counting is up to 1.7 ms quicker. But its work grows with the revisions that are unwitnessed, so it costs most when the witnesses are slow and the
member has least to spare. **Waiting was chosen**: its proof is one line, and it is less code than the wrong version.

## Three more of the kind

A close reading of the package, by one who had not written it, then found these. Each has a test that failed.

| Flaw | Effect | Fix |
|---|---|---|
| A watch's stream outlived a failed round for a moment, and sent the next batch | A follower of keys skipped changes, in silence and for good. A stress test showed it in 11 runs of 12, and in none of 12 after. | The first failure ends the stream. |
| One copy of a commit was refused for room while another applied | The caller was told that nothing had changed. | A refusal is settled in the commit's slot, as a conflict is. |
| A pin was answered at once, even with a conflict | The conflict showed an unwitnessed commit. | Only a pin that applied is answered at once. |

Left, by reasoning alone: word that a lease has ended is not held for the witnesses. A node that hears it too soon only gives up its work.

## The wrong guess

I took clean runs under random faults as proof of this code. They reach the common failures well, and these hardly at all: each needs the witnesses to fail or lag
for a moment while a member stays up. Running each test thousands of times, and reading the error branches, found in an hour what they had not.
