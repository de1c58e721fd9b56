# A newcomer saw the private jobs of a removed namesake

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** She had handed over all her results, so her name was free, and its next holder read her jobs' DMs.
- **Cause.** [The check of a name](user-added-again-took-private-signals.md) looked only at signals.
- **Fix.** It also refuses a name whose usage counts a job.
- **Tried or left.** A name with nothing but jobs that never started is still free.
- **Test.** `TestAUserWhoHasLeftOnlyJobsIsRemembered`.
