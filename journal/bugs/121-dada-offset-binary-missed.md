# Offset binary was stored as two's complement

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 4-bit noise at its best level, loud 8-bit noise, and anything after 4 KiB of zeros were stored with no word, and
  correlated at -0.6 with the truth.
- **Cause.** The test saw the first 32 KiB, zeros included, and wanted 90% of the codes in the middle half.
- **Fix.** `survey.go` counts codes in windows spread over every file, and over each batch of a pipe, passing over constant stretches. The
  whole must not lean to the other coding beyond chance, and no window may lean plainly. DADA and GUPPI share it, and it also finds
  big-endian integers and floats.
- **Cost.** Opening reads about 1 MiB more, and all of a file that is constant. Two's complement that is mostly saturated needs `ENCODING`.
  A short stretch in another coding may fall between the windows.
- **Test.** `survey_test.go`.
- **What was tried.** One threshold for each window would refuse sound files, since a saturating burst in two's complement piles up at the
  middle codes. A window's test leaves those three codes out.
