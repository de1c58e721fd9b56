# Archives of neighbouring bands did not join, and misdescribed the scan

- **Found by.** A model tester: after `psradd -R` the bands' pulses were at different phases.
- **Cause.** Each archive was flagged as dedispersed to its own centre, and `psradd` does not allow for that.
- **Fix.** Export turns each channel back by the delay that PSRCHIVE will remove, by the same Fourier shift, and writes `DEDISP` 0.
  The tutorial's seven residuals are the same to every digit. Those of single channels moved by up to 4.3 ns, against errors of 40.
- **A wrong guess** was that this would do. Three bands joined under `--par`, but under one `--polyco` peaked in bins 210, 0 and 293 of 512: with no ephemeris, PSRCHIVE
  stacks bins and ignores epochs. So without `--par`, `Timing.Shared` moves the epochs to phase 0 at the predictions' own frequency, by one constant for the scan.
  Writing the polyco unmoved would have joined too, but would bring back [the drift under `pam -T`](119-archive-polyco-frequency.md).
  Twelve combinations of `--par`, `--predictor`, `--polyco`, `--period` and `--reference` now join to a bin.
- **Not cured.** Bands folded by different polycos, with no ephemeris, have no phase in common.
- **Cost.** Exporting 63 MiB took 0.31 to 0.46 s before and 0.54 to 0.70 s after, in three alternating runs on three cores. A pulse narrower than a bin rings until it is dedispersed.
- **Tests.** `TestAnArchivesChannelsHaveTheirDispersionDelays`, `TestBandsFoldedByOnePolycoHaveTheirEpochsAtOnePhase`, and `checkJoinedRecorders` in the tutorial's.

## Telescopes, diodes and RM

Export had its own shorter table of telescopes. The table of sites now has SIGPROC's number and PRESTO's name, both checked against PRESTO's source. That also showed that
`.sf` needs PRESTO's name, since `pks` means the geocentre to it. `OBS_MODE` follows the header, and `pac -w` lists such a scan as a calibrator. `CAL_FREQ` is not
written, because PSRCHIVE would prefer it to the period that was folded.
