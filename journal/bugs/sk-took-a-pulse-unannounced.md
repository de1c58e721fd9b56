# `--sk` took a bright pulse from a search, with no warning

- **Found** by a model that read the manual, as a lead.
- **How it showed.** In 64 channels, a pulse of S/N 26 was listed, and one ten times as bright was not. The job said only that it had left out 0.46% as impulses.
- **Cause.** `--sk` judges voltages before dedispersion, where a bright pulse is an impulse. Its two warnings need a fold, or 5% of the input.
- **Fix.** A search warns if `--sk` took any impulse or burst. The pulse is still removed: that is what the option asks for, and a default search lists it.
- **Cost.** Noise alone often sets it off. No least share would do, since one pulse in a long recording is less than what noise gives.
- **Test.** `TestASearchWarnsIfSKMayHaveTakenAPulse`.

## Two other leads

- **Bright bursts of 47 ms have the noise around them marked `unseen`.** The marks are true. With a peak of 3 times the noise, pulses of S/N 10 to 13 in the marked stretches were lost, and those outside them were listed. Definition 3 loses the same ones. Such a burst raises its cell's mean, though no sample is high enough to be a peak.
- **A highest sweep under `--max-width`.** Beside a train of sparks, both of two bursts were listed with `--dm 0:20:1`, and nothing else. Definition 3 listed neither.
