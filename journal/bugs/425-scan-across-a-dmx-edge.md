# A scan across a DMX edge was far from tempo2's phase

- **Found by** a model tester who wrote none of the code.
- **How it showed.** With a step of 0.001 at 150 MHz, a part of the scan was 0.06 of a turn from tempo2's phase.
- **Cause.** The whole scan takes one range's value, since the medium takes no step. Refusing every edge had refused most real scans, whose ranges end at an arrival.
- **Fix.** A scan is refused only if two ranges give its parts values that differ by over 5e-4 of a turn. Time in no range has been given no value, and still takes its neighbour's. The manual says so.
- **The suspicion about `TZRMJD` was right.** Moving an edge across that arrival changed its DM, and so turned the whole profile. The arrival now moves by the delay that it gains.
- **Not taken.** Following tempo2's step would smear every real pulse.
- **Tests.** `TestAScanThatIsGivenTwoDMsIsRefused` and `TestAMovedEdgeLeavesPhaseZeroWhereItWas`. Two cases of `TestAScanAtTheEdgeOfADMXRangeHasOneDM` had steps that are now refused, and have smaller ones.
