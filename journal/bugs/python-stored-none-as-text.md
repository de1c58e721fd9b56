# Python stored a header's `None` as text

- **Found by.** A model tester who wrote none of the code (bug 278).
- **How it showed.** `ingest_files` and `ingest` stored `None`, where `amend` removed the key.
- **Cause.** Each had its own conversion.
- **Fix.** They share `header_texts`.
- **Cost.** None.
- **Test.** `test_none_removes_a_files_key`, and `test_a_copy_keeps_the_keys_that_are_not_given`.
- **What a tester found in the fix.** `None` removed nothing for `DEDISPERSED_DM`, which travels outside the header. The node now undoes such a key if it has no value.
