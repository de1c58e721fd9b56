# `db.ingest` kept a key in lower case

- **Found by.** A model tester who wrote none of the code (bug 272).
- **How it showed.** `amend` could not change it, and `list --source` missed it.
- **Cause.** Only the command made keys upper case.
- **Fix.** The node does, for every client. An amendment replaces a stored key of any case.
- **Cost.** A program must look such a key up in upper case.
- **Test.** `test_keys_are_kept_in_upper_case`.
