# GUPPI of one polarisation was read as two

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A file with `NPOL 2`, as the baseband package writes one complex polarisation, became two of half the length.
- **Cause.** Programs differ on that card, and one reading was chosen.
- **Fix.** Complex integers with `NPOL 2` are refused until `--header NPOL=1` or `NPOL=4` says. Nothing in the file can.
- **Cost.** Two-polarisation files with that card need the option.
- **Test.** `TestGUPPIOfNPOL2MayHoldOnePolarisationOrTwo`.
