# Samples fetched through a Signal opened before `set` were stored as public

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Four documented ways to copy such samples gave public signals.
- **Cause.** The copy's project came from the embargoes that the Signal had when it was opened.
- **Fix.** `ingest` asks for the present embargoes, in the trash too. For a source that has gone by then, it uses all that it was known to
  have: replies with private samples say so in a header.
- **Cost.** One listing for each source of a copy, and a header on private reads.
- **Test.** `test_a_copy_is_private_if_its_signal_has_become_so`.
