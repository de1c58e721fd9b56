# A job whose twins had to stay in one rack failed as corrupt

- **Found by.** A model tester who wrote none of the code. 7ae9a93a has it too.
- **How it showed.** In racks of three nodes and one, with the lone node down or full, a job with `second_copy=computed` started afresh twice, and failed with "was not stored whole".
- **Cause.** Twins in one rack are not paired, and either one is copied instead. If that was the second, and its copy stayed in the rack, the first still had one copy, and the result lists the first.
- **Fix.** A twin that can't be paired takes both copies of the other.
- **Cost.** None.
- **Test.** `TestEitherTwinsSecondCopyServesIfItMustStayInTheRack`.
