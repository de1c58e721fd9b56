# An array passed for stored where a loaded signal had a hole

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After a close with gaps, a dump and a load, `db.ingest` of the original returned, and the hole stayed.
- **Cause.** A dump keeps the source's fingerprint and not that batches were missing, and Python trusts the fingerprint.
- **Fix.** Python refuses if the stored stretch has a gap that no array can have. That covers dumps that are already written.
- **Cost.** A listing of gaps, for a repeated ingest that has any.
- **Test.** `test_an_array_does_not_pass_for_stored_where_a_loaded_signal_has_a_hole`.
