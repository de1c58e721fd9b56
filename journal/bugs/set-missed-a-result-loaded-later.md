# `set` missed a result that was loaded after its recording

- **Found by.** A model tester of [the fix for names that are used again](set-misses-results-of-a-reused-name.md). Another found the case of a restore, the failing remedy, and the faults of the first fix.
- **How it showed.** A recording and its result were dumped and deleted, and the name was used five more times, or a restore with loss forgot both. Both were loaded again, and `set` on the recording left the result public.
  And where a load was refused, the `set` that the refusal advised did not reach a copy that 73ec1df had made.
- **Cause.** With its owner forgotten and no result stored, the load began a new lineage, and nothing tied that to the old one, which the result's dump names. A number above the head's last was taken never to have been given, though a restore may have lost it.
  And no `NAME@VERSION` picks out an older copy's lineage, or one that has left no trace while an earlier one has.
- **What failed.** The first fix logged the new lineage as the old one's heir, bound later results by both, and let a user's next load return to their heir. It held that an heir only adds an embargo, which was wrong.
  A stranger could make an heir public and give it to the dump's owner, whose private dump then loaded as public. A stranger's heir locked the owner out of results that she loaded later. And a result that loaded beside its recording was still missed.
- **Fix.** Heirs are gone. A load under its dump's own name is refused whenever the name may have had that lineage and does not know its owner. That depends on the head alone, on which the commit is conditional, so there is no race.
  The refusal gives the lineage's exact name, `NAME@(FIRST)`, which `set` takes from an administrator and which needs no evidence.
- **Cost.** An older dump of a name that is used each night, or that an earlier release used twice, needs another name or an administrator's `set`. So does a dump of anything that a restore lost. A load no longer reads every record.
- **Turned down.** Letting an administrator's load vouch for its dump: an edited dump would then take another's results, by a command that does not look like a gift.
- **Tests.** The last five in `unreached_test.go`, in `internal/storage/store`.
