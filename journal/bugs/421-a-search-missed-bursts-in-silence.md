# A search missed bursts in silence

- **Found** by a model tester who wrote none of the code (bug 421).
- **How it showed.** One spark in an eighth of the band hid a burst of S/N 26 in 4 recordings of 4. Among three trains, 8 of 32 bursts of S/N 80 were lost. `unseen` named none of those times.
- **Cause.** `unseen` knew only of empty samples and of a baseline that was far too high, and stopped at 16 stretches. Five other ways to lose a pulse told nobody: a blank, a rejection with the hits that it drops, a crowded block, a brighter pulse's hits, and noise that interference has swollen.
- **Fix.** A rejected candidate is blamed on an undispersed patch, which is cleared, and its block is searched up to twice more (`pulse/rounds.go`, `patches.go`). Each of the five ways now reports its time (`pulse/unseen.go`). The list covers all of them with up to 256 stretches, and `unseen_seconds` is their true length.
- **Result.** All 4 bursts beside a spark are listed, at S/N 23 to 24. Of the 32 among trains, 22 are listed and 10 are unseen. [The next entry](422-overlapping-trains-gave-false-pulses.md) has the seeded trials.
- **Cost.** A block that rejects anything is summed up to three times. In the seeded trials, whose blocks nearly all have pulses or interference, that stage took 1.1 to 2 times as long on a busy machine. A whole job was not timed. A task holds up to 1 MiB more, and a slab with any loss sends 4 more bytes a sample. A clean but very bright or narrow-band pulse now has unseen time around it, since a faint one there would be dropped.
- **Tests.** `unseen_test.go` in `pulse`, `TestEveryImpulseOfALongTrainLiesInAnUnseenStretch` and `TestABurstThatCrossesANarrowSparkIsListedAndVerified`.

## Choices, and wrong guesses

- The report blamed trains that explain a chain which leans. A map of the blanks showed otherwise: where a burst overlaps an impulse, the two are one flash, whose chain does not sweep, and the blank takes both. Where they are not blanked, the impulse is glare over half of the burst.
- Later rounds only add pulses. To clear each patch at once, and judge the rest without it, would lose a narrow pulse that sits on a wide ripple. That was not built.
- Patches span only their own band. To clear all channels would be simpler, but a carrier that comes and goes would then hide much.
- Every blank is reported, even one that looks clean, since a brief pulse of low DM fits inside it. So with mains on every channel a third or more of the time is unseen, though bursts with a long sweep are listed there.
- Patches of an eighth of a block took a search of 16,384 channels past the memory that it fitted in when released. They now hold 2^19 levels at most. What does not fit is unseen.

## Left

A burst that sweeps by a few widths, and overlaps an impulse, is unseen and not listed. To blank only the times that a chain's flashes share would list it, but would leave the [tails of sparks](tails-of-sparks-seemed-to-sweep.md), which slope. That was not tried.

## Three suspicions that had only been read

These ran on a cluster of three nodes, in 128 channels of floats.

| Suspicion | Trial | Verdict |
|---|---|---|
| A very bright burst that fills much of a cell is lost. | 8 bursts of 50 to 400 ms, at 30 to a million times the noise | 6 were listed, some with an S/N of only 12. The other 2, which sweep by under a third of their width, are now unseen. |
| Wild samples that are no dropout hide bursts. | 9 recordings of 5 bursts, with 3 to 6,000 wild samples or runs, of 60 to 1e7 times the noise | Real: 2,000 spikes in all channels hid 2 of the 45, which are now unseen. There was no false row. A series still keeps such samples. |
| A pulse that is like the trains around it is lost. | the second script | Real, as above, and now unseen. |
