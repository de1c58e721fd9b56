# Beside slow nodes, the planner misses a quicker plan

- **Found by.** The project's own simulation of the planner, in `bench/model`.
- **How it showed.** A packed fold on 32 nodes with slow links took 0.23 s where it lay, and 0.14 s under `--placement spread`. The planner had priced those at 0.22 and 0.24.
- **The question.** That breaks the promise that rows move only when it pays only if the planner also moves rows at a loss. Here it stays where a move would have paid.
- **What was measured.** Of 109 simulated jobs of up to 2^30 samples, on every layout and load that the planner is told of, it moved rows in 48. Each was run again under `--placement stay`.
  The move was quicker in 41. In the other seven it took 1 to 12% longer, and in each of those the two prices were within 10%.
- **Verdict.** Those seven are ties within the model's scatter, and the rest is a question of speed. It is not fixed, and stays listed.
- **Tests.** `TestThePlannerMovesNoRowsAtALoss` holds a move to 1.15 times the time of staying, and its median to 1. `TestSlowLinksDoNotMisleadThePlanner` is the expected failure.
