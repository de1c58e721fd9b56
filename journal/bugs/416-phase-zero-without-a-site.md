# Phase 0 depended on the telescope

- **Found by** a model tester who wrote none of the code.
- **How it showed.** With `TZRMJD` alone, one pulsar was at phase 0.42 for Parkes and 0.05 for the GBT.
- **Cause.** tempo2 takes the telescope at hand and 1400 MHz, where PINT means the barycentre and infinite frequency.
- **Fix.** `TZRMJD` needs `TZRSITE` and `TZRFRQ`. Nothing in such a file says which program it was meant for, so neither is assumed.
- **Cost.** Such files are refused until the two lines are added, as several of our own tests' were.
- **Test.** Two cases of `TestAnIncompleteOrInconsistentEphemerisIsRefused`.
