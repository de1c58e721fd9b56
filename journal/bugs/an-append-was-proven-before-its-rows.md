# An append was proven before the stripes that it continued

- **Found by.** A model tester who wrote none of the code (bug 173).
- **How it showed.** `info` said proven while the stripes of 96 of 97 pieces had not been read back.
- **Cause.** The proof was the version's, and read only its own holding.
- **Fix.** Each holding has its proof, and a version is proven only once its whole chain is. The proof goes by the version's manifest, so it covers holdings whose versions have been purged. The janitor keeps off a name while it moves, since a proof changes the holding that the next mover extends.
- **Cost.** One more commit for each proof.
- **Test.** `TestAnAppendIsProvenOnlyWithTheStripesThatItContinues`.
