# Testing the pool

A model tester who wrote none of [the pool](one-pool.md) tried it, at the commit "Record the pool's last trials". **It gave no wrong answer, loss or hang.** Each timing is one run, on a busy machine.

| Trial | Result |
|---|---|
| A job on two nodes is lent three more. A lent node, one of its own, its driver or the admitter is then killed. Transposes, twins and sections, on 7 seeds. | 80 of 84 ended with the right answer. In the other four, all of sections, no lent node was given a task, so nothing was killed. Why was not traced. The loans were the test's, and not the admitter's. |
| The simulated faults on spinning disks | They pass. |
| A packed signal over an even one, and a hogged node over a quiet one | 1.23 and 1.17. The limits are 1.2 and 1.4, and the packed runs lay from 1.17 to 1.47. |
| A lone job on 8 nodes, against 714dcbac | 0.37 s against 0.41 |
| The model's 96 lone jobs and 48 crashes, against the commit before | within 1% in the geometric mean |
| That job beside another user's flood, over its time alone | **2.5, against 2.0 with 714dcbac.** The target is 1.25. |

**In the model's suite `large`, the median small job is slower.** These are the p50 and p95 of seeds 4 to 6 together.

| Samples | Jobs | Before the pool | With it |
|---|---|---|---|
| 2^33 | 6 | 17.3, 26.7 | 13.5, 18.7 |
| 2^29 to 2^30 | 169 | 5.5, 16.9 | 5.2, 15.2 |
| under 2^28 | 105 | 2.4, 10.4 | **3.2**, 8.4 |

## Its changes to tests

No limit was eased.

- `TestAJobIsNotMadeSlowerThanIfItWaitedForAllTheOthers` keeps its inequality, but sets simulated times against each other where it had predictions. Widening costs nothing in that simulation, so it proves less than it did.
- That simulation's drivers report every 0.1 s, from 0.4. Real ones do so only near a job's end, so the tests of fairness see fresher reports than the admitter does for long jobs.
- Two tests of replacing lost nodes went with the call that they tested.

## From reading, and not tried

- `admit.Start` stops at the first job whose width is not ready. A job with a forced width can so hold up all that are due later, while some nodes idle.
- Nothing limits how far thrift narrows a job, and none is lent nodes while an earlier one is queued. [The rival design](drivers-that-steal.md) ran filters on one node for that reason.
