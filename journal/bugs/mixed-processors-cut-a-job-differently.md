# Mixed processors cut a job differently

- **Found** by a model tester who wrote none of the code (bug 218).
- **How it showed.** With one AVX-512 node among four with AVX2, 14 of 179 filterbanks were published and failed `verify`, and about one job in a hundred failed its self-check every time.
- **Cause.** Each node picks a job's layout by its price and memory, and both counted a table whose size goes with the node's own vectors. Nothing checked that nodes agreed, and a tile that was too long was accepted.
- **Fix.** Memory is bounded for the narrowest vectors, and priced for the widest. The job's record has a hash of its cut. A worker that builds another is left out, and a driver that does plans the job again. A tile with values left over fails the self-check.
- **Cost.** A task of fine channels is allowed up to twice its transform's buffers, and planning builds one more program. A job that an upgrade interrupts is planned again.
- **Left.** arm64 fuses multiplications, so its prices can still differ at a tie. Such a node is then left out of that job.
- **Tests.** `TestTheCutDoesNotDependOnTheWidthOfVectors` on any processor, `TestEveryWidthOfVectorCutsAJobAlike`, and `TestANodeThatCutsAJobOtherwiseGetsNoneOfItsTasks`. No test makes a tile too long.
- **arm64, tried.** 4,473 programs of random jobs were built on amd64, and for arm64 under qemu. Their cuts, lengths and whole-sample delays were all the same.
