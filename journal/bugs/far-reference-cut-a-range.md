# A far reference cut a burst out of a range of DMs

- **Found** by a model tester: `--dm 0:100:50 --reference 1e9` kept 19% of a dump, and lost its burst.
- **Cause.** A range shares one time axis, which has only the times that all its DMs have. A reference outside the band moves each DM by its own delay.
- **First try.** A warning from a tenth of the input on. The result still lacked the burst, so it is deleted.
- **Fix.** Definition 5 refuses the job before it starts (`recipe/axis.go`), with the DM, the share lost and the remedy. It compares the axis with the times that each extreme DM has, so it covers `pad`, `--axis-dm` and a stretch that runs to an end too.
- **The limits.** Any reference outside the band costs something, so refusing every loss would refuse one just beyond its edge, and an hour's recording that loses 0.2 s. A job may lose 1%, or 10% if that is within the sweep that trimming costs anyway. A burst within that much of an end is still cut away.
- **Not built: an axis that covers every DM's times.** It is longer than the transform, and both methods and the reference take a result from within that (`Result.staggered`). Each result would need rows of zeros and gaps that no input gap explains, which `compareGaps` counts as wrong, and a filterbank would need frames with no weight. This was judged from the code, and not run.
- **Not taken: a start for each DM.** It loses nothing, but users stack a range's results by index, and would get wrong times silently. A list gives just that.
- **Tests.** `TestASharedAxisIsRefusedIfItsReferenceCostsItTimes` and `test_a_range_loses_nothing_to_its_reference`.
