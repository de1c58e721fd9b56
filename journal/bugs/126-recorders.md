# Four files as real programs write them were misread or refused

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Complex GUPPI with `PKTFMT VDIF` was read as real offset binary. VDIF of EDV 1 with the rate of real samples was half
  gaps. A `.npy` from Python 2, and a polyco with a ten-letter name, were refused.
- **Cause.** A card or a field was believed over the rest of the header, and two parsers were too narrow.
- **Fix.** `TBIN` says whether GUPPI is complex, and the codes must show their coding. A VDIF header's rate must fit `--bw` and the frames'
  numbers, or be twice what does. Shapes may end in `L`, and a name may touch the date.
- **Cost.** VDIF whose rate and `--bw` disagree is refused, where it had a note.
- **Test.** `TestAGUPPICodingIsStatedOrShownOrElseRefused`, `TestAVDIFHeaderMayGiveTheRateOfRealSamples`, `TestNPYAsPython2WroteIt`,
  `TestANameOfTenLettersTouchesTheDate`.
