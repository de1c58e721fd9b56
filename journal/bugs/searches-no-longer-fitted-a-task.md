# Searches that had fitted a task's memory were refused

- **Found** by the author of [the fix of steps and trains](steps-and-trains-still-hide-pulses.md), which caused it.
- **How it showed.** Boxcars of 16,384 samples needed 94 MiB a task, where 24 had done. 16,384 channels needed 696 MiB, where 609 had.
- **Cause.** A task held all 16 strips of a cell's outline, a second copy of its weights, and the moments of every cell that it fetched, of which steps allow eight times as many.
- **Fix.** An outline is read a strip at a time, from tiles of as many strips as fit. Blanks are applied to one run of samples at a time. A task keeps only the moments of its own cells and their neighbours. Definition 3 is charged for no outline.
- **Cost.** A step is placed to a 4,096th of a cell, where it was to a 16,384th: still to a sample with boxcars of under 512. With smaller tiles, an outline that has flashes or gaps is fetched up to three times.
- **Left.** The least memory of 144 shapes was found to 5%, for 7ae9a93a and now. 140 need no more, and two more fit the smallest node. The others are 2 s in 16 channels with boxcars of 16,384 samples, as floats and as bytes: 17 MiB where 11 did, so a node of 22 to 34 MiB refuses them, with the cause.
- **Not taken.** Outlines of coarser samples would fit too, but would miss narrow trains on nodes of every size.
- **Tests.** `TestSearchesFitTheMemoryThatTheyFittedWhenReleased` and `TestAnOutlineThatDoesNotFitIsReadAFewStripsAtATime` fail without it.
