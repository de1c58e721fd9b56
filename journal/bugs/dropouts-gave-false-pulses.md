# Dropouts gave false pulses

- **Found** by a model tester who wrote none of the code (bug 222).
- **How it showed.** Noise in which 4.7% of packets were zeros, each in a quarter of the band, gave 11 pulses.
- **Cause.** Dropouts were sought in the power, and only where every disturbed channel was empty at once.
- **Fix.** The survey that `--sk` uses now runs in every search, and finds runs of zeros in each stream's voltages. They count as gaps, so the weights are exact. How long a run must be follows from how often the stream's noise is zero. A table's record lists the stretches in which no channel was searched.
- **Cost.** A search reads its input twice, and always carries weights. On a busy machine, 2 s of 64 MHz took 5.1 to 5.6 processor seconds, up from 3.9 to 4.3. `bench/search/bursts.py 57 4` found all 80 bursts and no false pulse, before and after.
- **Wrong guess.** Marking each channel's power seemed enough. But at DM 100, dedispersion smears these 256 µs of zeros over 810 µs, into a dip that noise also gives.
- **Left.** A task's memory allows for about 6,500 dropouts, and takes more if it meets more. A polarisation that is lost alone for over 2 ms counts as a step in gain.
- **Tests.** `TestDropoutsNeitherAddAPulseNorHideOne`.
