# Many channels at many DMs killed node after node

Found by a model tester that had written none of the code.

**How it showed.** 1,024 DMs on 16,384 channels or more ran a node out of memory, even by `--explain`. The client then went to the next node. A job that was accepted did it again after each restart.

**Cause.** A recipe kept a 56-byte chirp for each channel and DM, twice over with gaps, and the methods added tables of that shape. Nothing bounded the product, or how many requests were planned at once.

**Fix.** A chirp is linear in the DM, so `recipe.Chirps` keeps the terms of one unit DM for each channel, and works a chirp out when asked. The only table of the product that is left is a trimmed profile's frames, at 16 bytes, and admission counts it. Channels times DMs is limited to 2^23 (2^22 for a profile) before anything is allocated, by constants, so that a job that is already queued fails too. A node plans at most four large requests at once, and the largest alone. A driver that takes a job over counts itself in the record first, and a job fails once seven in a row have stopped with no progress. Reading weights makes the chirps of only the channels that are read.

**Cost.** Requests past the limit are refused. Resolving 4,096 channels at 1,024 DMs holds 1 MiB (65 for a profile) and takes 1 to 2 s. Large requests can wait for each other to be planned.

**Test.** `TestPlanningASearchTakesLittleMemory` and `TestASearchPastALimitIsRefusedBeforeItTakesMemory`, in `dsp/method`. `TestAJobThatKeepsStoppingItsDriverFails` is in `job/service`. On the old code the first two allocate 92 and 899 MiB.

A limit alone was the first plan. It would have left 4,096 channels at 1,024 DMs, which must work, at 944 MiB on a budget of 512.
