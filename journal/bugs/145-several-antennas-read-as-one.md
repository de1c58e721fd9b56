# Several antennas were read as one

- **Found by.** A model tester that had written none of the code.
- **How it showed.** DADA with `NINPUTS 16` or `NSTATION 16` was stored 16 times too long, even where `BYTES_PER_SECOND` said so.
- **Cause.** DADA knew two keys for a count of antennas, and GUPPI another. The byte rate was looked at only for those, or without `TSAMP`.
- **Fix.** Both formats share one pattern of keys. A byte rate must fit the sample rate, or `TSAMP` as it is written, to six digits. VDIF threads of different stations are refused unless they are named.
  LowCBF was read without its scales, with only a note, and is refused until `--layout` names it. Reading its weights file was not tried, for want of a real one to test with.
- **Cost.** A header with a stale byte rate, or GUPPI that counts beams in other files, needs the `--header` that the refusal names. A file that counts its antennas under an unknown key and has no byte rate can't be told from one antenna's.
- **Tests.** `antennas_test.go`.
