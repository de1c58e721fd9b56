# A slice of power lost its weights

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `db.ingest(name, filterbank[a:b])` stored the zeros of gaps as valid voltages, so their mean was half of what it should be.
- **Cause.** Weights were kept only if the caller also named the kind.
- **Fix.** A slice of a filterbank keeps its kind. Power that is stored as another kind keeps its gaps.
- **Test.** `test_a_slice_of_power_keeps_its_gaps_unasked`.
