# Tiny float64 values were stored as zeros

- **Found by.** A model tester, as a lead.
- **How it showed.** An array of about 1e-50 was stored with no error, and read as 0.
- **Cause.** The conversion to float32 raised only on overflow.
- **Fix.** An array is refused if its largest value is not 0, and is below the least normal float32. Raising on any underflow would refuse the tails of a Gaussian response, whose loss is within the rounding of its peak.
- **Cost.** Two more passes over each converted chunk of a float64 array.
- **Test.** Two cases of the refused arrays in `python/tests/test_ingest.py`.
