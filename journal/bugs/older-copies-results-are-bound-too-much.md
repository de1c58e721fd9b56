# Results of an earlier release follow another signal's embargo (partly open)

**Found by** model testers of the fixes that gave [each copy](copies-shared-a-lineage.md) and [each holder of a name](set-guessed-a-deleted-versions-signal.md) a lineage of its own.

**Cause.** 73ec1df named only the original in a copy's result, and 0.2.0 had one lineage for all that had a name in turn. The tests are in `mistaken_test.go`.

## Fixed

| How it showed | Fix | Cost |
|---|---|---|
| The original's new owner published a loaded result of a copy that had left no trace | A dump of 73ec1df that may be such a result keeps its embargo, as the result's own | Its owner must `set` it to publish it early, even if it came from no copy |
| A result followed a later recording of its input's name, which had lost its first version | All versions of a recording have one start, and no result starts before its input. So a result that starts earlier shows its input, and all before, to be other signals | None |
| The same, in a result that 73ec1df had converted | The upgrade drops that source, if every chain behind the result is whole or ends at an earlier holder of the name | It stays if it has an embargo, on which its owner may rely |
| A loaded result of an older copy stayed private for good | The load looks for the dump's embargoes among the copies that the log binds it by, too | None |

## What the stored data can't decide

- **The later signal is a result.** The versions of one result need have nothing in common, and 0.2.0 did not record that a name had been freed, or its earlier owner. A deleted `x@1` and a present `x@3` leave the same keys
  whether they were one signal or two. So too for a later recording that has lost its first version, if no result starts before it.
- **Two copies that had one name in turn.** The first's records have gone, its name's head is the second's, and the log has one owner for the original and both. A number may show that the result's input was the first, but no record shows whose that was.
  The result is bound by the original too, so the second's owner can publish it only if they have that as well.

## Fixed by the migration `suspects`

- **Whoever was given a private copy could not read its results**, since the original bound them too. Where the copy is still stored, the original's ID is taken off its results, and off theirs.
- **Two copies that had one name in turn** could be decided after all. Whose the first was is lost, but a recording that begins after the result's input is certainly not that input.

Taking an embargo off is how earlier fixes here leaked. So an ID goes only if it is public, or one that stays has the same project and date.
`TestWhoeverWasGivenAnOlderCopyCanReadItsResults` and `TestOlderCopiesThatHadANameInTurnHaveAnEmbargoEach` are now ordinary checks.
