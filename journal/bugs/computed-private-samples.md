# More ways to compute from private samples gave public copies

**Found by** a model tester that had written none of the code, in trying to break [the tracing of copies](copies-of-private-samples-were-public.md).

**How it showed.** Another user could read what was stored from `np.abs(signal)`, dask's `persist`, `from_array`, or an `out=` array.

**Cause.** Only a slice was marked, and only a `Signal` was looked for in a dask graph.

**Fix.** A ufunc's result, an array that is written into, and every array in a graph are traced.

**Still open.** `np.array(x)`, and functions such as `np.fft.fft` given the `Signal` itself, return a plain array and call nothing of ours with it.
`__array_function__` on `Signal` would catch the second, but xarray takes such an object for an array and stops fetching it. Refusing every untraced array
from a program that has read private samples would catch both, and would also refuse its unrelated ingests. Both were weighed and neither was built.

**Cost.** None. **Tests.** `test_what_is_made_of_private_samples_is_private`; and, expected to fail, `test_a_copy_that_numpy_makes_as_a_plain_array_is_private`.
