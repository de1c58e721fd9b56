# A wrong member of a proven stripe was never replaced

- **Found by.** A model that reviewed the design, by reading.
- **How it showed.** In a test, `check` found parity whose pages passed and whose sum did not, and nothing mended it.
- **Cause.** The survey answered that it was gone, and reported no damage.
- **Fix.** Such a member is marked as rotten, and so is decoded again.
- **Tried or left.** Whole copies are not marked, since lost+found surveys some whose sums it does not know.
- **Test.** `TestACheckHasWrongParityReplacedAfterTheProof`.
