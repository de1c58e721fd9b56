# At full load a job got too few nodes, or waited behind one that lacked room

- **Found by.** Runs of sixty users on 75 machines, and reading ([deadlines](../deadlines.md#two-faults-at-full-load)).
- **How it showed.** Beside sixty tiny jobs, a large one got 8 nodes, and ended later than if it had waited for them all. And a job waited while its own nodes were idle.
- **Cause.** A narrow plan was credited for sparing users who would long have gone. Admission stopped at the first job that lacked room.
- **Fix.** While no other job is queued, a plan loses that credit if it would end over a second later than the quickest would after all the running work. A job that lacks room now keeps only its own nodes and disk from later ones.
- **Cost.** Up to 16 more jobs are priced in each round of admission. In `admit`'s simulation of 300 jobs at four a second, three seeds' p95 went from 33.2, 23.3 and 39.1 s to 33.7, 23.0 and 37.7, and at lower rates it moved by 0.1 s at most. That was before the second of slack was added.
- **Wrong guesses.** Without that second, the tiny jobs widened too, and filled the cluster. While jobs are queued, narrow plans keep their credit, since the cluster is then short of time and not of work.
- **Tests.** The two in `admit/full_test.go`.
