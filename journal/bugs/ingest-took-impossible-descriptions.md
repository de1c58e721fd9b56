# An ingest took descriptions that broke later commands

- **Found by.** A model tester that had written none of the code. The rest showed when 33 odd descriptions were each put through dump, export, plot, jobs and SQL.
- **How it showed.** Negative `bins` made a dump fail with a 500. A profile with no bins crashed `plot` and an export to `.ar`. So did an 8-bit filterbank's export to `.fil` or `.sf`, and a complex one's was read as floats. By reading, `bins` on voltages rounded `--from`.
- **Cause.** Nothing checked `bins` or `dedispersed`, and exports took a filterbank's coding for granted.
- **Fix.** An ingest checks both. For what is stored already, a dump leaves negative bins out, only a profile's bins round a selection, and those plots and exports are refused with the cause.
- **Cost.** A program must give `dedispersed` its `constant`. Absurd but finite frequencies, rates and DMs are still stored, since they broke nothing.
- **Test.** `TestAnIngestRefusesAFoldOrDedispersionThatCannotBe` and `TestPowerThatNoJobCouldHaveMadeIsNotExportedAsSuch`. For what is stored already: `TestASignalThatWasStoredWithNegativeBinsCanBeDumped`, `TestAProfileWithNoBinsIsRefused` and `TestOnlyAProfilesBinsRoundASelection`.
