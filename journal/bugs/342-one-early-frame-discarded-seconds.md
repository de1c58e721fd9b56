# One misdated frame or block discarded sound ones

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** A VDIF frame 4 s ahead made gaps of 5,971 frames of 10,000, and a GUPPI block left out the 16 after it. Both commands succeeded.
- **Cause.** Each reader took its latest time for its clock.
- **Fix.** VDIF's clock is the least of the last eight chunks' medians, and a frame that is still far ahead of it is left out. Of two frames that claim one place, the one that is in order stays. A GUPPI block that jumps is believed only if the next few don't come back, in files too. What is left out is kept.
- **Cost.** After a lost GUPPI block, the reader looks 3 to 8 blocks ahead. A time that is too high in a pipe's last file, block or frames can't be told from a loss, and is believed.
- **Wrong guesses.** One chunk's median, and one block of look-ahead, passed the scripts. A tester beat both with a run of two.
- **Tests.** `TestASpooledPipeStoresAllThatIsSoundAndKeepsTheRest`, `TestAShortRunThatIsDatedAheadDisplacesNothing`, `TestAGUPPIBlockThatJumpsAloneIsLeftOutOfAFileToo`.
- **What a second tester found in the fix.** Two blocks that came five late made the five before them look misdated. Blocks that then step over that run now show that it was sound: `TestGUPPIBlocksThatComeLateCostNoOthers`.
