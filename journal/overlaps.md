# Bytes that joins need not fetch

## The problem

A sample's series are 7.6 bytes. But a join also needs some frames of each series beyond its ends, and fetches whole granules of 256. By the cuts' own counts:

| Job | Tasks asked for | Bytes that joins fetch for a sample |
|---|---|---|
| 31 million samples, a sweep of 0.22 | 16, 64, 128 | 8.4, 10.6, 12.0 |
| 2^30, a sweep of 0.27 | 128, 256 | 8.8, 9.7 |
| 2^33, DM 71 and 500 | 2,048 | 8.9, 10.0 |

A padded job also split its padding, and sent the zeros.

## Overlaps

A join asks for the granules at each end as parts of their own, which are the very parts that its neighbour asks for. The first of a node's tasks to want such a part
leaves a copy, and the second takes it, waiting if the fetch is still going (`worker/overlaps.go`). So an unbroken stretch pays for one overlap, however many tasks it has.

| Wire bytes a sample, for 2^29 at DM 500 on 7 nodes, in 438 tasks | |
|---|---|
| Before | 5.8, 5.8 |
| With shared overlaps | 5.6, 5.4, 5.5, 5.2 |

Those jobs' times, 4.5 and 4.9 s against 4.2 to 4.8, show no gain. Their tasks are long, so their overlap was small.

**The planner's prices leave the saving out.** With it, the planner cut finer, and one modelled job took 1.55 times as long as a forced plan. It prices a task too cheaply, and the overlap's bytes had been hiding that.

| Option | Why not |
|---|---|
| Granules of 64 frames | By arithmetic, 10.6 bytes become 9.5, and the seals cost 0.3 ns more. Sharing removes the rounding too. |
| Filtering in the split task, so that joins need only 19 frames more | 8.2 bytes with the rows, wherever joins run. But DMs could not share splits, so there would be two paths. |

## Padding

Splits cover only the recording, and joins take the frames beyond it as zero. With a sweep of 0.4 that is 29% fewer splits and, by arithmetic, a tenth fewer bytes fetched. With a sweep of 1.2, the splits keep 1.0 GB for 2.4.

## Fewer bytes in the series themselves

None of these was built. The figures are by arithmetic.

| Idea | Saves | Costs |
|---|---|---|
| 21 bits a number | 12% | Noise's error goes from 4e-7 to about 1e-6, and a pulse's passes the tolerance. So widths would have to vary, and parts could not be named by offset. |
| A bank that oversamples by 9/8 | 10% | Twice the window, at 1.3 ns, and twice the ringing. |
| One split for both twins | 2 bytes of 21, at long sweeps | A sent copy takes 16.5 there, and is chosen. |

A series is a linear sum, so it needs 20 bits a number for an error of 1e-6, whatever the input's width. **Only keeping a stretch on one node saves much.**
