# An exported `.dada` was refused by `ingest`

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With `NANT 64` in its header, or with saturated 8-bit samples.
- **Cause.** The export dropped `BYTES_PER_SECOND`, which shows that a file has one beam, and did not state its coding.
- **Fix.** It writes that key, and `ENCODING` or `ENDIAN`.
- **Cost.** An earlier export still needs the option that its refusal names.
- **Test.** `TestAnExportedDADALeavesNothingInDoubt`.
