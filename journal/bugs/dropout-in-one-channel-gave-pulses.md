# Dropouts in a single channel gave pulses

- **Found** by a model tester who wrote none of the code (bug 234).
- **How it showed.** Six recordings of noise in one oversampled channel, with three dropouts each, gave three pulses.
- **Cause.** Dropouts were sought only among eight channels or more.
- **Fix.** They are [found in each stream's voltages](dropouts-gave-false-pulses.md).
- **Cost.** None beyond that.
- **Tests.** The case of one narrowed channel in `TestDropoutsNeitherAddAPulseNorHideOne`.
