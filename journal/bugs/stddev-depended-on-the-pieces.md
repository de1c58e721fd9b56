# `stddev` depended on how rows were cut

- **Found by.** A model tester who wrote none of the code (bug 256).
- **How it showed.** A result and its exact copy gave 11.25 and 10.89.
- **Cause.** Voltages' scatter was summed unweighted, and merged as if weighted.
- **Fix.** It is the sum of power, less the weight times the squared mean, which merges exactly.
- **Cost.** None.
- **Test.** `TestTheScatterOfWeightedSamplesDoesNotDependOnHowTheyAreCut`.
