# VDIF was read at the first rate that fitted

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Two sub-bands whose EDV 1 header had the rate of real samples came through a pipe, and were stored as two polarisations at twice the rate. So was a named file of 0.3 s.
- **Cause.** Both rates fit `--bw`, and `fitBand` returned the first. A pipe was judged by its first 8 MiB, and never again. In the same way threads 0 and 3 were taken for two sub-bands, though they fit four threads in pairs too.
- **Fix.** `fitBand` returns every fit, and more than one is refused unless the frames' numbers choose. A pipe is read on until they do. One whose header was believed, as EDV 3 is, is refused once its frames show half that rate.
- **Cost.** Such a pipe holds up to 2 s or 1 GiB before its first batch. A recording too short to show its rate needs `--npol` or `--sample-rate`, even if its header is as the standard has it.
- **Test.** The first four in `internal/astro/format/doubt_test.go`.
