# Groups' places after a restore with loss

**Problem.** Five nodes were backed up, rebalanced, filled to 90% and restored. In 3 runs of 6 rows stayed at one copy, with every disk sound.
The catalog had forgotten the moves, so each part was handed back to its first homes. A hand-over books no room: it filled the homes, and then the groups had nowhere to go.

**Options.**
- Book room for hand-overs. Not built: it would still copy all that had moved, and needs room that a full cluster lacks.
- Keep places in the files' labels. Not built: it changes a stored format, and each move would relabel its files.
- Ask who has the files, split the group where the answer changes, and move each part to its holders. Chosen. It only sets goals, so the usual move still proves that the new homes have everything.

**Result.** The same procedure ended clear in 6 runs of 6, at the first look, 12 s after the restore.

**Wrong guesses.** Only strays looked at first, but a home that kept its half refills the other home just as soon. Looking whenever a place is older than the restore would have had
every later rebuild ask every node; now each share looks once a start. Confining both roles to a group's list left mirrors out, which the test showed.

**Costs and limits.** In a cluster that was ever restored with loss, each start asks the other home for the size of each group that has not moved since. One that differs asks every node,
and waits about 15 ticks for any that is silent. A holder that is later than that, or full, or a group in over 1,024 runs, is still copied home.
