# An archive was at position 0, 0

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With an ecliptic ephemeris, or a header in degrees, PSRCHIVE showed 00:00:00 +00:00:00.
- **Cause.** Exports had a parser of their own, which gave 0 for all but sexagesimal text, and read only `RAJ` and `DECJ`.
- **Fix.** Every export uses `Meta.Pointing`, and an archive falls back on `Ephemeris.Position`, which converts ecliptic coordinates. With
  neither it has a note. Rounding carries, so no angle ends in 60 seconds.
- **Cost.** None.
- **Test.** `TestAnArchiveHasThePulsarsPosition`, `TestFilesForSearchesTakeAPositionInDegrees`, `TestRoundingAPositionCarries`.
