# `EXTRACT` by a loaded table of pulses cut another recording

- **Found by** a model tester who wrote none of the code (bug 381).
- **How it showed.** In a cluster that was filled from dumps, the table's `input` named another night's scan, and the extracts held noise.
- **Cause.** `pulses()` gave the recorded name and number with no check.
- **Fix.** For a table that this cluster did not make, `input` is NULL if that version now has another checksum, start or description. A statement then fails, and says why.
- **Cost.** One read of the catalog for such a table.
- **Test.** `test_a_loaded_table_names_no_input_that_is_now_another_recording`.
- **Also weighed.** Failing the whole function would have made the table unreadable in SQL.
