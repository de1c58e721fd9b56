# One wild sample blinded a search of floats

- **Found** by a model tester who wrote none of the code (bug 233).
- **How it showed.** A sample of a million times the noise hid every burst within 4 s.
- **Cause.** A cell with a millionth of a neighbour's mean was taken for rounding.
- **Fix.** A [flooded](brightest-burst-was-not-listed.md) cell silences no other.
- **Cost.** None.
- **Not tried.** A burst in the spike's own cell, and spikes so large that their rounding outweighs the noise.
- **Tests.** `TestAWildSampleHidesNoBurstInAnotherCell`.
