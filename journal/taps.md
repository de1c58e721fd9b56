# `filter --taps`

## The problem

A response needs a value for each bin, which is 64 GB for 8 billion samples, and always takes a transpose.

## Options

| Option | For | Against |
|---|---|---|
| Transform the taps, and use them as a response | The least code | A transpose's 24 bytes a sample, and no length beyond the nodes' memory |
| Multiply each sub-band's filter by the taps' spectrum | Almost no arithmetic | Three programs and the edge series would each need it, and a gap's echoes could not be cleared |
| **Convolve as the samples are read,** as `--rm` does | Every method, output and section takes it unchanged | Sub-bands read twice, so they convolve twice, and can't use a remembered edge series |

Only the last was built. With no DM there is nothing left to do, so one stage stores what it reads (`method/copy.go`).

## Gaps

An output with any tap in a gap is in a gap, by the code that does that for `--rm` (`recipe/spoilt.go`). It is exact, and needs no driver to measure anything.
It costs each gap the taps' whole length, even if most of them are 0. The [echoes of a real response](bugs/real-echoes-dim-a-gaps-edges.md) have no such bound, so they are measured.

| Taps meet | And |
|---|---|
| gaps, and `--zap-time` | each grows by the taps less one, round the end too. With a DM or a detection it is cleared first |
| swept gaps | they become plain ones, unless the taps are far shorter than the root of the sweep |
| ends | `trim` drops the spoilt start, and a detection with `pad` gives it no weight |
| a stretch, or whole channels | they are cut from the filtered recording |
| `--zap-band`, `--sk`, folds | they take the filtered signal |
| joins, 2 bits | they are read as by any job |
| private data, dumps, `verify`, `remake` | the taps are the job's second input, as a response is |
| `--rm`, a band within a channel, complex taps on real samples that must stay real, power | refused |

## Figures

2^26 8-bit samples at DM 70, on 6 nodes in network namespaces that shared 3 cores of a busy machine, with links of 1,600 Mbit/s. Three runs of each. Bytes vary widely, since overloaded nodes take each other's tasks.

| Job | Second copy | Seconds | ns a sample | Bytes a sample |
|---|---|---|---|---|
| `dedisperse` | sent | 1.44 1.72 1.36 | 54 57 49 | 11.3 9.2 10.8 |
| 4,096 taps and a DM | sent | 1.93 1.70 1.70 | 73 56 61 | 9.2 8.6 7.6 |
| `dedisperse` | computed | 1.27 1.51 1.59 | 48 55 62 | 0.7 1.8 3.6 |
| 4,096 taps and a DM | computed | 2.63 2.97 2.77 | 103 114 107 | 2.9 6.3 7.3 |
| 4,096 taps alone | as planned | 2.04 1.72 1.57 | 44 46 42 | 0.7 1.3 7.4 |
| 2^20 taps alone | as planned | 2.22 2.31 2.28 | 78 80 81 | 7.0 6.4 6.6 |
| 2^20 taps and a DM | as planned | 6.63 7.84 7.02 | 220 298 232 | 22.7 8.8 22.7 |

**With a DM and a computed second copy, the aim of costing what dedispersion does is missed, by twice.** The second option above is the cure.
