# Calibrating the cost model on separate machines

The model had only met its own simulator. On 16 two-core virtual machines, whose traffic goes through tunnels that use
the same two cores, a 2^30 job by transposes was predicted at 3.3 to 3.7 s with folded output and took 5.6 s, and at
6.5 s with voltages and took 8.8 s. Each step below was run on that cluster, on a warm 2^30 job unless it says otherwise.

| Change | Why | Predicted over actual |
|---|---|---|
| none | | transposes 0.59 to 0.74, blocks 0.89 to 1.11 |
| The tunnel's CPU time counts as the cost of traffic | `vmstat` showed 30% user, 40% system and 15% stolen. Whatever was outside the process had been read as a hog, so every rate learnt during a job was inflated to allow for it, and then used on an idle node. | transposes 0.71 to 0.86, blocks 1.2 to 1.5, folded blocks 1.9 to 2.5 |
| Arithmetic is timed by the thread's clock, and a disk byte weighs 0.3 of a socket byte | Wall time on a core included the network's goroutines, so what was learnt from one kind of job was wrong for the next. | transposes 0.68 to 0.90, blocks 0.95 to 1.07, folded 1.2 |
| The wire's rate is what the link sustains, not its peak | Bursts reach 310 MB/s; a stage keeps up 135 to 175. | transposes 0.88 to 0.90, blocks 0.95 to 1.29 |

Packed signals were still predicted 1.4 to 1.8 times too long, because the disk's read rate was learnt in stages that
are short of CPU and don't press the disk. It is now learnt only in stages that do nothing but read.

The wrong guess was that the stages were short of requests in flight. With folded output, 8 slots a node against 4 gave
5.5 to 5.7 s against 5.6, and 2 holders asked at once against 4 gave 5.6 to 5.9. Only 16 holders at once helped: 5.0 to
5.1 s. The machines are simply out of CPU, and most of it goes on the tunnel.

Cheaper disk bytes made the simulator's case "packed float32, folded, hogs move onto the holders" lose 32% to the best
forced plan: the planner stopped cutting at 64 tasks, because 128 gained under 1% as the picture stood. Counting hogs
on more of a narrow plan's nodes, doubting fresh reports more, and starting at two tasks a core did not help. Cutting
finer for as long as it gains anything did. The margin in that case is thin.
