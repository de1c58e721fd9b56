# Undoing Faraday rotation

At an RM of 20,000, a burst's linear fraction read 0.16 at 0.25 µs, where it was 0.98. A stored response can't mend that, since it has no cross terms.

| Option | Outcome |
|---|---|
| Turn to the circular modes, and add a phase to each one's chirp | Nearly free. But every kernel takes one chirp for both polarisations, of a form that has no 1/f² term. And the feeds' delay must be undone before the turn, which takes a filter anyway. Not built |
| **A short 2 × 2 filter on the stored samples, under the view** | Taken. No method knows of it, and it works with `--band`, `--sk`, 2-bit levels and real samples |

The filter is short because the two modes part by only RM c² / π f³: 0.2 µs in that case. Only the step at a channel's edge rings for long. Smoothing the rotation across the edge would keep all the power, but would ring for
thousands of samples. Tapering the taps instead makes any block exact, so the reference can use other blocks than the methods do. It also goes by the circular modes, where they use the matrix.

**Cost.** A 16-channel filterbank of 512 MiB took 7.0 core-seconds with `--rm`, and 2.0 without, in two runs on a busy machine. That is little for the cut-outs that it is meant for. Half of the product, and each channel's design, are scalar code.

**Checks** (`python/tests/test_faraday.py`). NumPy rotates a burst by 20,000 and passes it through unequal feeds. In both sidebands its linear fraction at 0.25 µs is under 0.25 without `--rm`, and within 0.2% of the truth with it.
With 300 put in and `--rm 200`, PSRCHIVE's `rmfit` finds 106.4 to 106.5, in both sidebands and both kinds of feed. The wrong sign would leave 500. It finds the same with 100 put in and no `--rm`, so the excess is not the correction's.
