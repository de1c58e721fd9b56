# A position was exported as 0, 0

- **Found by** a model tester (bug 335). A header with `RAJ` and `DECJ`, or with hhmmss, gave a `.fil` at 0, 0, by which PRESTO barycentres. A `.dada` gained `RA 00:00:00.0`.
- **Cause.** Only `RA` and `DEC` were read, in few spellings, and only an archive noted a missing position.
- **Fix.** `Meta.Position` knows six pairs of keys, and every usual mark. It reads the header as it is stored, so earlier signals need no change. Each other format takes its position from one function, which adds the note.
- **What is not guessed.** A packed angle beside a short number, as in `083520.6` and `-45.176`, since the second may be degrees or seconds. Four digits with no point. A plain `RAJ` under 24. These get the note.
- **Path not taken.** Refusing the export would shut in every VDIF's results, which have no position and can't be amended. Leaving `RA` out of a `.dada` was not tried against DSPSR, so it keeps the recorders' placeholder,
  and text that could not be read moves to `RA_GIVEN` and `DEC_GIVEN`.
- **Tests.** `TestAHeadersPositionIsReadInEveryUsualSpellingAndNeverGuessed` and `TestEveryExportHasThePositionOrSaysThatItLacksOne`.
