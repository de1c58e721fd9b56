# One bad polarisation blinded a search

- **Found** by a model tester who wrote none of the code. It came from [the fix for dropouts](dropouts-gave-false-pulses.md), and was never released.
- **How it showed.** With one polarisation dead but for a stray count, or off for 1.4 s, bursts of S/N 26 in the other were lost.
- **Cause.** A polarisation's zeros were gaps in both, unless it was zero for a whole cell.
- **Fix.** A dropout is where all polarisations are zero. Zeros in one count only if they are as brief as a packet, and few.
- **Cost.** A longer loss of one polarisation is a step in gain, as it was before.
- **Leads.** With 5% lost in dropouts of three samples, which are too short to tell from noise, the tester saw one false row of S/N 7.2. And `--zap-time` beside a strong carrier that is not zapped put 270 times the noise in other channels, as it did in the last release.
- **Tests.** The cases of a weak polarisation, and of one that is off, in `TestDropoutsNeitherAddAPulseNorHideOne`.
