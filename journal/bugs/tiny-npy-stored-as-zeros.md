# A `.npy` of tiny values was stored as zeros

- **Found by.** A model tester who wrote none of the code, after the same had been fixed in Python.
- **How it showed.** float64 values of about 1e-50 were acknowledged, and read as zeros.
- **Cause.** Nothing looked at what the conversion to float32 had left.
- **Fix.** A file is refused if it has values other than zero, and all are below float32's range. A pipe can't be read ahead, and is not checked.
- **Cost.** None: the check ends at the first ordinary value.
- **Test.** `TestAnArrayThatFloat32MakesAllZerosIsRefused`.
