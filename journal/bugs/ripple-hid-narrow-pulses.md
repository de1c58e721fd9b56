# A ripple in the gain hid narrow pulses

- **How it showed.** With a smooth 3% ripple in the power, a search listed 4 of 20 pulses of S/N 15 and 0.2 ms. Without it, it listed all.
- **Cause.** A candidate was summed again without the times of any undispersed pulse that was as bright, however wide. One of 64 ms gives a boxcar of 0.2 ms only an eighteenth of its S/N.
- **Fix.** Each candidate meets only the widths that could explain it: up to 8 times its own, or as far as they would supply all that it has over the threshold.
- **Not taken.** Scaling the brightest glare by its width would have lost a spark on top of a ripple, which the ripple outshines. A fixed ratio of widths would have let a ripple lift noise over the threshold.
- **Cost.** Glare is found once for each set of widths that a block's candidates need, and not once in all. A pulse just over the threshold is still rejected on a ripple's crest.
