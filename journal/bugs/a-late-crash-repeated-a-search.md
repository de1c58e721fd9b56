# A late crash repeated nearly all of a search

- **Found by.** A model tester who wrote none of the code (bug 314).
- **How it showed.** One worker of eight crashed near the end. It had run 32 of 246 tasks, and 194 were redone.
- **Cause.** A task's pulses need the levels around it, those need the marks of the neighbouring cells, and those the power of further cells. All had been freed, and a cell can be most of a short recording.
- **Fix.** Marks and pulses are small, so a second node copies each task's as it finishes (`flow.Stage.Backed`). Marks are kept to the end if they take little memory. A new driver finds the copies too. Six late crashes now had 0 to 48 tasks redone. The 48 include 37 of the 64 that detect, since a lost node's power takes a whole sweep of input to make again.
- **Wrong guesses, and paths not taken.** Copying only pulses is not enough, since one lost mark needs all the power of its cell. Keeping them at the driver would lose the driver's own. Nothing waits for a copy, so a crash in the moment before it is made still costs as much as before.
- **Cost.** Up to one more call from the driver for each task of those two stages, and about 2% of the power's bytes on the wire. Other jobs are not affected.
- **Test.** `TestALateLossRepeatsNoneOfASearchWhosePulsesAreFound`.
