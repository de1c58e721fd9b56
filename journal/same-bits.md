# The same bits at 512 and 256 bits

Two nodes can compute a result's two copies only if they round alike. A cluster with both AVX-512 and AVX2 machines therefore sent its second copies, at 18 wire bytes a sample in a crowd, against 5.8.

Only two of the bank's kernels differed, because each took as many steps across the lanes as its registers allowed. Both now take radices of 8, 4 and 4 through 128 frames, and 4 and 4 through 16 columns. With 256 bits the halves take turns.
In the first trial a job took 25.4 ns a sample against 25.3 at 512 bits, and 32.5 against 35.8 at 256, within a scatter of 15%.

| Compared at both widths, by both methods, at a power of two and at a prime length | Bits |
|---|---|
| Voltages: several DMs, a stretch, Faraday rotation, real samples; spectra and their inverses | equal |
| Filterbanks and profiles in fine channels | differ |
| A filterbank of the input's channels; a part of a channel | equal in the trial, but not by construction |

Fine channels end their transforms across the lanes, and every sum of power adds lanes. We left those alone: such results are small, so a sent copy costs little.
Interference, narrow results and a part of a channel compare such sums with thresholds, so they could differ once in a long while. `method.AnyWidth` therefore claims only the first row, and a test holds it to that.

The kernels have new names, so that no plan of an earlier release finds workers. Its checkpoints were already refused, and its job starts afresh.
