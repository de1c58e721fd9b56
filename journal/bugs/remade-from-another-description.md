# A result was remade from another description

- **Found by.** A model tester who wrote none of the code (bug 250). [A later fix](remake-still-took-another-description.md) replaced `input_freq_mhz`.
- **How it showed.** A result of `a@1` and an amendment `a@2` were dumped, and loaded into another cluster. `remake` then succeeded, with the band at 1,300 MHz in place of 1,400.
- **Cause.** The amendment loads as `a@1`, and a checksum covers only samples. `remake`, `verify` and two plots knew an input by its name, number and checksum. Ingesting the file there with another `--freq` would do the same.
  Lost+found and copies from the trash also compare the time of creation, so were safe.
- **Fix.** All four resolve the recorded request on the input as it is, and require the result's own frequency, bandwidth, rate, start and header.
  A selection can hide a change: with `--band`, a centre that moves by whole channels gives other samples under the same description. So such a result now keeps `input_freq_mhz`. The recording's start was kept already.
- **Not chosen.** A hash of the description in every result is simpler. It would protect no existing result, and 0.3.0 could then load no result's dump.
- **Cost.** 0.3.0 can't load the dump of a new result with `--band`. An older result with `--band` is not protected against a move by whole channels. A response's description is held only to fit the input's.
- **False refusals.** None in 328 calls of `verify` and `remake`, on results of 24 shapes of job made by 0.2.0, 0.3.0 and this release, as far as each has them.
- **Test.** `TestAResultIsNotRemadeFromItsInputDescribedOtherwise`, and for what is left, `TestAnOldResultOfABandIsNotRemadeFromOtherChannels`.
