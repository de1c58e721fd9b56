# `amend` took a count of beams that an ingest refuses

- **Found by.** A model tester, as a lead.
- **How it showed.** `amend --header NBEAM=2` succeeded.
- **Cause.** The keys that count antennas are matched by a pattern, and so were in none of the lists that `amend` checks.
- **Fix.** It calls the same check as the readers.
- **Cost.** A count above one is refused even where the byte rate would have let an ingest take it, since that is not stored.
- **Test.** `TestAnAmendmentTakesNoKeyThatWouldHaveTheFileReadOtherwise`.
