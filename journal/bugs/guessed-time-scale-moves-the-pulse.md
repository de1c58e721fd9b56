# A guessed time scale moved the pulse

- **Found by.** What remained of [the fix for other programs' ephemerides](144-ephemerides-that-tempo2-misreads.md).
- **How it showed.** A file with no `UNITS` and no mark of a fit was read as TCB. If it meant TDB, a pulsar of 250 Hz was a third of a turn from phase 0 a day after `TZRMJD`.
- **Cause.** The check bounded the drift within a scan, and not the offset at its start.
- **Fix.** The same bound is applied from `TZRMJD` to the scan. It is within 10% of two runs of tempo2. A `TZRMJD` at the barycentre is itself in the doubtful scale, so that always needs `UNITS`.
- **Path not taken.** Refusing every such file would refuse the released tutorial's. That has `REFPHS`, which only tempo2 reads, so tempo2's reading of it is no guess.
- **Cost.** A hand-written file with `TZRMJD` needs one more line. Results of earlier definitions are still remade.
- **Tests.** `TestADoubtfulTimeScaleIsRefusedWhereItMovesThePulse`, `TestTheBoundOnThePulsesMoveBetweenTimeScalesIsTempo2s`, and `test_the_record_keeps_the_ephemeris_that_tempo2_was_given`.
