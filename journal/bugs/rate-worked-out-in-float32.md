# Python worked out a default rate in float32

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `bw_mhz=np.float32(856)` in 3 channels was 135 microseconds an hour off.
- **Cause.** The sum used the caller's type.
- **Fix.** Options become Python floats first.
- **Cost.** None.
- **Test.** `test_a_default_rate_is_not_rounded_to_float32`.
