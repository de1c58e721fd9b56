# Private arrays made numpy drop astropy's units

**Found by** a model tester that had written none of the code, in trying to break [the tracing of copies](copies-of-private-samples-were-public.md), which caused it.

**How it showed.** `np.where(x > 0, 1 V, 500 mV)` gave `[1, 500]` for a private `x`.

**Cause.** The subclass ran numpy's own code for every call, where a plain array leaves the call to the other type.

**Fix.** If another type takes part, the call is made again with plain arrays, and its result is marked.

**Cost.** None. **Test.** `test_private_samples_leave_quantities_their_units`.
