# A version that could not be converted had all the others walked again and again

- **Found by.** A model that read the code. A test then showed it.
- **How it showed.** While one version of 0.2.0 could not be converted, the janitor walked every record twice each half minute, and marked every old append to be followed again.
- **Cause.** A retry repeated the whole pass.
- **Fix.** The janitor remembers which versions are left, and tries only those. It completes the others again only when fewer are left.
- **Cost.** A list of the unconverted versions in the janitor's memory.
- **Test.** `TestAVersionThatCannotBeConvertedDoesNotHaveOthersCompletedAgain`.
