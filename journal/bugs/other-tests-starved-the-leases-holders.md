# Other tests starved the holders of leases

- **Found by.** The whole CI run.
- **How it showed.** Both cases of `TestAPauseOfTheLeaderEndsOnlyTheLeasesThatAreNotKeptUp` lost some of their 40 leases in one run, and took 40 s for the usual 12.
- **Cause.** Inferred, not traced. The two cases have separate clusters, and in both the test's own process was counted as down in the same second. It ran beside the command's and Python's clusters, whose nodes raise their priority. It had also failed 1 of 20 runs with eight processes on three cores.
- **Fix.** `make test` runs that package alone, as it does the fault harness, and Python's tests after the other packages. The test is unchanged.
- **Cost.** `make test` takes a minute or two longer.
- **Test.** That one.
