# More ways to compute from private samples gave public copies

**Found by** a model tester that had written none of the code, in trying to break [the tracing of copies](copies-of-private-samples-were-public.md).

**How it showed.** Another user could read what was stored from `np.abs(signal)`, dask's `persist`, `from_array`, or an `out=` array.

**Cause.** Only a slice was marked, and only a `Signal` was looked for in a dask graph.

**Fix.** A ufunc's result, an array that is written into, and every array in a graph are traced.

**What remained.** `np.array(x)`, and functions such as `np.fft.fft` given the `Signal` itself, call nothing of ours with their result.
So the tracing has been [replaced](untraced-copies-were-public.md).

**Cost.** None. **Test.** `test_what_is_made_of_private_samples_is_private`.
