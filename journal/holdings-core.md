# One function counts the references to holdings

## The problem

A holding keeps files while its count of references is above zero. A count that is too high leaks files, and one that is too low
deletes rows that a version lists. The counts were written by hand in nine files, for five kinds of reference. Each writer also had to
remember the condition on every holding that it changed, and to queue one that reached zero. Only `expectConsistent` recounted, in
34 places, and the simulation never did. `Mover` had ten exported switches. Nothing said which could go together, and `UseCode` read
`TakesUp`, so their order mattered.

## What was built

1. **A recount at the end of every store test and simulated case** (`versiontest.CheckReferences`). It holds at any one revision, so it
   costs one read and needs no quiet cluster. It shares no code with the product's counting. On the old code it found no wrong
   count in the store's tests. Two tests spoil the counts on purpose, and say so.
2. **`holding.Apply(Graph, Edit)`.** An edit saves holdings, deletes holdings, and adds or gives up references from records and keys.
   Apply compares each saved holding's `Parent` and `Former` with the stored ones, and derives the counts, conditions and queue.
3. **`MoverPurpose`**, which only seven functions make. What is known only at the commit is an argument of `Replace` or `Rebase`.
   `Short` is still a field, since linking finds it out. The name `Purpose` was taken, by nameless holdings.

## Choices

These were weighed by reasoning, and only the chosen ones were built.

| Choice | Alternative | Why |
|---|---|---|
| One edit with four lists | Six named edits: Create, Continue, Replace, KeepSpare, KeepFormer, Release | One seal is up to five of those at once, on holdings that may be the same. With differences, a reference that changes hands sums to zero, and needs no case. |
| Check only what an edit adds | Check every holding in the graph | A graph is read in several calls. The churn tests showed the old code planning a count of -1, which the commit's conditions then refused. So a count that looks wrong is usually a lost race, and old data must stay deletable. |
| A count never falls below the references that the edit shows | Refuse the edit | A refusal would block a purge or a drain for good. The floor keeps the files, and blocks nothing. |
| `Put` uses the key from which the holding was read | Route every save through Apply | Folding, closing and fencing change no reference. A new holding has no such key, so it can't be stored past Apply. |

Apply can't see a cycle of more than one holding, nor references that are outside the edit. The recount covers the counts.
The one new catalog read is of a holding's parent, just before the holding is marked as proven.

## Are the transactions the same?

A build with a log in `Catalog.Commit` ran all the store's virtual-time tests, before and after. Each transaction that touched a holding was
reduced to a shape: its kinds of key and condition, and each holding's count (up to four), fields and links, without IDs or order.

| Runs compared | Transactions | Shapes | In both |
|---|---|---|---|
| Old and new | 15,216 and 15,214 | 423 and 417 | 399 |
| The same, with three more runs of seven tests that had differed | 18,517 and 18,522 | 466 and 449 | 434 |

Three more runs of the old code alone added 43 shapes. The tests that differ race a janitor or each other, or cut a large batch at
random IDs, so this is evidence and not proof. One difference is meant: a stale release plans a count of 0, where it planned -1.

## A wrong count that it removed

`Rebase` skipped the new parent's count if `next.Parent == parent.ID`, meaning that a reference only changed hands. That was also true when both were
zero: an open append with no parent, given a base that has none either. The base then had two references and a count of one, so its purge would
have deleted the append's first rows. `TestTheFirstParentOfAnOpenAppendCountsIt` fails on the old code. It calls the mover directly. By reading, the only way there is an
open append from format 1 with no rows of its own, which takes up its base after a restore with loss. That was not staged.

## Lines

The aim was a net loss, and it was missed.

| Without tests | Before | After |
|---|---|---|
| `version` | 8,229 | 8,260 |
| `holding` | 0 | 312 |
| callers | | 7 more |

The guess was that the writers would shrink. But each had counted in one or two lines, and now has an edit and an error to check. The checks
(182 lines) and the purposes (60) are new. Tests gained about 360 lines.

Four guards became two, since one list of conditions replaces several. `mover-extent-and-base` had been proven only for the base, so the extent now has a
proof of its own. Apply is the backstop of two others, whose proofs name it.
