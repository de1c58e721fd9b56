# `--rm` let a zapped spark through

- **Found** by a model tester who wrote none of the code (bug 220).
- **How it showed.** A spark wholly inside `--zap-time` stayed in the filterbank, at 3,700 times the noise. `verify` passed.
- **Cause.** The polarisation filter spread it over 576 samples or more before it was blanked. So did a narrowed band and a stop band, less far.
- **Fix.** Listed times are read as zeros, before any filter. They then grow by the polarisation filter's delay.
- **Cost.** Definition 4. The levels of 2-bit samples beside a listed time no longer count what it held.
- **Not taken.** Widening each time by all the taps would cost 9 ms a side in channels of 62.5 kHz.
- **The script.** Its script gives no `FD_POLN`, so `--rm` now refuses it. With `FD_POLN=LIN` added to its ingest, it passes.
- **Tests.** `TestWhatAZappedTimeHoldsChangesNothing`, which demands the same bytes with and without the spark.
