# Views: a stretch of time, or a part of the band

A burst lasts milliseconds and a recording an hour. The recipe cuts a view from the input's description, and package `view` wraps any method's program so that
its reads go to the stored signal. No method knows of it, and exports and plots use the same reader. The alternatives below were weighed by reasoning only.

| Choice | Alternative | Why |
|---|---|---|
| A cut-out is a whole signal | The stretch of the whole result | The band edge rings for ever, so that would read the whole hour. |
| A narrow band's rate is a ratio of smooth numbers | Decimate by a whole number | 70 MHz of 400 would be 80, with empty channels at each side, or oversampled, which finer channels can't tile. |
| It is narrowed in blocks on a grid from the recording's start | For each read by itself | A task's bytes must not depend on how its reads are cut. |
| Its tapers are 1/128 of its width | 1/512, as for fine channels | Blocks would be four times as long: 2^24 samples for the narrowest band. |
| A range records its extreme DMs as `axis_dm` | Record the first sample and the length | One option then fixes the cut-out, the trim and a profile's axis, and also lets a search be split over jobs. |
| Lists of DMs keep their own trims | One axis for every job | Scripts written for 0.2.0 would get shorter results. |

A method that reads its input twice narrows it twice. Keeping the narrow band as tiles would save that, and was not tried.

## Measured

Three local nodes on 8 cores of a busy machine, with 2^28 samples of 400 MHz (0.67 s). Times are from submit to commit.

| Job | Seconds |
|---|---|
| 50 ms of it at DM 5, to 256 channels (median of 5, alternating with the next) | 0.21 |
| The same from a recording of only 56 ms, which is that and its sweep | 0.24 |
| 0.5 ms of it at 1,024 DMs, to 16 channels (one run) | 5.0 |

An hour's 50 ms at DM 71 reads under 57 million samples. [With a manifest of true size](long-jobs.md#a-burst-out-of-an-hour) it takes as long as from a short recording.

## A band within a channel, exactly

Its centre is within 1/16,384 of its width of the one asked for.

- The input, zero beyond its ends, is mixed down from its first sample and filtered by the window whose tapers are 1/128 of the width and end at its edges.
  Noise keeps the level that it has in the channel's complex samples. The window rings for 1,088 samples, which are read too. A sample is in a gap if any of its time is.
- For the tolerance, the input's power is taken as at least the mean of what is read of that channel.
