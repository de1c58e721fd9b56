# A guessed order, coding or clock was stored with a note

- **Found by.** A model tester that had written none of the code, as a suspicion.
- **How it showed.** DADA of several channels and two polarisations with no `ORDER`, GUPPI under 8 bits, VDIF threads, and VDIF threads
  whose clocks differ, were each read in one of two possible ways. DADA with `NANT` or `NBEAM` was read as one antenna.
- **Cause.** A note was thought enough.
- **Fix.** Each is taken from the header, the options or the data, or else refused with the option. `--bw` usually shows what VDIF threads
  are, so most commands stay as they were.
- **Cost.** Those files need one more option.
- **Test.** `TestWhatADADAHeaderDoesNotSayIsNotGuessedSilently`, `TestAGUPPICodingIsStatedOrShownOrElseRefused`,
  `TestWhatVDIFThreadsAreIsNotGuessed`, `TestAVDIFThreadOnGPSTimeIsKeptOnceTheStartIsGiven`, `TestDADARefusalsNameTheCause`. Tests that
  relied on a guess now give the option, and check the same samples.
