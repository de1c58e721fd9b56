# An archive was at position 0, 0

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With an ecliptic ephemeris, or a header in degrees, PSRCHIVE showed 00:00:00 +00:00:00.
- **Cause.** Exports had a parser of their own, which gave 0 for all but sexagesimal text, and read only `RAJ` and `DECJ`.
- **Fix.** Every export uses `Meta.Pointing`, and an archive falls back on `Ephemeris.Position`, which converts ecliptic coordinates. With
  neither it has a note. Rounding carries, so no angle ends in 60 seconds.
- **Cost.** None.
- **Test.** `TestAnArchiveHasThePulsarsPosition`, `TestFilesForSearchesTakeAPositionInDegrees`, `TestRoundingAPositionCarries`.

## Its script can't tell, and is at fault

A model tester that wrote neither it nor the fix traced it. Its ephemeris has a `TZRMJD` and no `UNITS`, so the fold is refused before any export, as at f4416be1.
The refusal is right: tempo2's phases by TDB and by TCB differ by 0.18 of a turn. With either `UNITS` added, the script keeps its promise, and PSRCHIVE shows 19:39:38.561 +21:34:59.1.
