# `BEGIN READ ONLY` within a block left it writable

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After `BEGIN; BEGIN READ ONLY`, a job ran. PostgreSQL refuses writes there, and drivers send the first `BEGIN` unasked.
- **Cause.** A `BEGIN` within a block was ignored, with its options.
- **Fix.** `READ ONLY` holds from then until the block ends. A later `BEGIN READ WRITE` does not lift it.
- **Cost.** None.
- **Test.** `TestSQL/transactions`.
