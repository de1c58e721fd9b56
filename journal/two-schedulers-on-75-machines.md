# Two schedulers on 75 machines

## The question

Drivers that steal and one pool were timed in turn on one machine, with 93 nodes of a third of a core. They tied: p95s of 8.7, 15.1 and 10.0 s against 11.1, 12.8 and 10.5.
There the processors were full in every burst, and arithmetic was a fifth of their work. On separate machines half of the cluster stood idle, and bytes are several times dearer. So one machine can't say:

1. Which design gives the lower p95 on 75 two-core machines?
2. What do they gain over commit f4416be1, and over the wide cache and the other changes alone?
3. What do the slowest jobs then wait for?

The target is stated for 75 machines, and fifteen have flattered a gain before.
