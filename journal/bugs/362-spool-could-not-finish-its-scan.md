# A spool could not finish its scan

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** It failed after a kill during interference, after `set`, for an array, and after a mistaken name.
- **Cause.** A mark lacked the survey of codes, a rejoin repeated its terms, a short array was a fault, and the record was rewritten before the cluster had agreed.
- **Fix.** The survey is in the mark, and a trimmed spool takes `ENCODING`. A bound spool sends no terms. An array that was cut off ends where it ends. A new record is saved only once its version is open.
- **Tests.** `TestAResumedPipeRemembersWhatItsCodingLookedLike`, `TestASpoolThatIsGivenAsAFile/finishes_its_scan_after_a_set_and_a_mistaken_name`, `TestAPipeIsReadToItsEnd/and_an_array_that_was_cut_off_is_closed`.
