# A `.npy` of tiny values was stored as zeros

- **Found by.** A model tester who wrote none of the code, after the same had been fixed in Python.
- **How it showed.** float64 values of about 1e-50 were acknowledged, and read as zeros.
- **Cause.** Nothing looked at what the conversion to float32 had left.
- **Fix.** A file is refused if it has values other than zero, and all are below float32's range. A pipe is read ahead for up to 32 MiB. Past that it is refused with its last batch, so its ingest is never completed.
- **Cost.** None: the check ends at the first ordinary value.
- **Test.** `TestAnArrayThatFloat32MakesAllZerosIsRefused` and `TestAPipeThatFloat32MakesAllZerosIsRefused`.
