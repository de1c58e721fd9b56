# A reset connection failed a seal

- **Found by.** The model that fixed the seals, in 4 of 82 trials of a tester's script.
- **How it showed.** While one node's connections were being reset, `seal` ended with "segment 7 already has file". The recording stayed as it was.
- **Cause.** A write of parity whose reply was lost was sent again, and found its own file. A seal tries again only after errors that may pass.
- **Fix.** Parity is written in place of any file of its name, which is new and so can only be its own.
- **Cost.** A rename for each file of parity.
- **Test.** `TestASealGoesOnThoughItsParityArrivesTwice`.
