# A guessed time scale moves the pulse (open)

- **Found by.** What remained of [the fix for other programs' ephemerides](144-ephemerides-that-tempo2-misreads.md).
- **How it shows.** A file with no `UNITS` and no mark of a fit is read as TCB. If it meant TDB, a pulsar of 250 Hz is a third of a turn from phase 0 a day after `TZRMJD`, by calculation.
- **Cause.** The check bounds the drift within a scan, and not the offset at its start.
- **Fix.** None was tried. Stating `UNITS` avoids it.
- **Expected to fail.** `TestADoubtfulTimeScaleIsRefusedWhereItMovesThePulse`, which shows that the file is let through, and does not run tempo2.
