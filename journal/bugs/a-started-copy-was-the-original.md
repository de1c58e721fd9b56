# A copy of a local cluster seemed to start, and its commands went to the original

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `cluster start --dir trial` said that its nodes served, while the original ran. `drop --purge` in the trial then destroyed the original's recording.
- **Cause.** The start asked the nodes' addresses, where the original answered under the same certificates.
- **Fix.** It refuses if a node that has no process in this directory answers.
- **Limit.** A copy has the original's addresses and credentials, so a command that is given the copy's directory without a start still reaches the original. The manual now says so.
- **Test.** `TestACopyOfALocalClusterDoesNotStartWhileTheOriginalServes`.
