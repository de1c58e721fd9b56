# A long search of a short recording had no checkpoints

- **Found** by a model tester who wrote none of the code (bug 439).
- **How it showed.** After a restart, a search of ten coherent DMs that had done 70% of its tasks began from zero, despite `--checkpoint 1`.
- **Cause.** Sections were cut only in time. A task of the search depends on several cells around it, which here was the whole second. So each stage had to be saved, which took 2 GB for 64 MB of input, and `flow.Passes` gave up.
- **Fix.** A search's coherent DMs are **lanes**, which need nothing of each other from their power to their pulses (`flow/lanes.go`). A section can now take some lanes of the whole signal, and saves only pulses. Its tasks keep their order in time, so they are placed as before. The script goes on from 742 of its 871 tasks.
- **Cost.** A task that detects several DMs is repeated in each section that has one of them. Sections are made fewer until that adds a tenth to the predicted work, or half if the job could otherwise have none. The script's search is cut in two, for about a fifth more. One of 78 DMs on 5 s of 400 MHz, which had none, is cut in 40 with nothing repeated.
- **Not taken.** A filterbank for each group of DMs would repeat less. But it changes the tasks, which the planner has priced by then, and every report that reads the proofs.
- **Left.** A search of one coherent DM has no lanes. If it is also too short to cut in time, and too large to save, it runs whole, and `--checkpoint` is not refused.
- **Tests.** `TestALongSearchOfAShortSignalIsCutByItsCoherentDMs` and `TestSectionsOfCoherentDMsGiveTheBytesOfTheWholeSearch`.
