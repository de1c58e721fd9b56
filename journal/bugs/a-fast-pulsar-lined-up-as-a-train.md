# A fast pulsar's pulses lined up as a train

- **Found** by a model tester who wrote none of the code.
- **How it showed.** With a period of 4 ms, and about that delay from each channel to the next, 10 of 72 pulses were listed. After [the fix of short sweeps](bright-pulsars-were-taken-for-trains.md), 1 was. Definition 3 lists all.
- **Cause.** A chain linked each pulse in one strip to an earlier pulse in the next, and so was level, as an impulse's is.
- **Fix.** A coherent DM spreads a true impulse over the sweep within a channel. A flash that lasts under half as long is no impulse. Flashes with short holes between them count as one, since a faint impulse is in pieces.
- **Not taken.** Sparing chains that lean backwards would still lose a pulsar whose delay is a period exactly.
- **Cost.** A pass over the flashes.
- **Test.** `TestAFastPulsarWhosePulsesLineUpAcrossChannelsIsNoTrain`.
