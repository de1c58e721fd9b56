# `ingest_stream` stored masked values

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The values under a mask became samples.
- **Cause.** Only `db.ingest` looked for one.
- **Fix.** A masked chunk is refused. Those before it are stored, as after any failure of the chunks.
- **Tests.** `test_a_masked_chunk_is_refused_and_those_before_it_are_stored`.
