# A zapped time spread a zapped carrier

- **Found by.** A model tester who wrote none of the code. The fixes of bugs 220 and 235 caused it.
- **How it showed.** A carrier of 300 times the noise's amplitude was left out by `--zap-band`. Beside a `--zap-time`, clean channels had 276 times the noise.
- **Cause.** Listed times are zeroed before any filter, which cuts two steps in the carrier.
- **Wrong guess.** That `--zap-by filter` was sound, so that only the default had to change. It gave 21,916 times the noise, since a narrow stop band rings for longer than the one block that was blanked beside a break. The recording's ends had 38, in every release.
- **Fix.** A job that lists both filters by default, and a channel with a listed band blanks four blocks beside a time, a gap or an end. Two left 281, and three left only noise.
- **The tester's script** still finds one value of 13 times the noise, where it allows 12. That has a weight of 0.054, and is the same with no carrier.
- **Cost.** 768 more samples on each side of a break, in such channels. A carrier that is not left out, or `--zap-by frames`, still rings as it does at any gap.
- **Test.** `TestAZappedTimeDoesNotSpreadAZappedCarrier`.
- **What a tester found in the fix.** With 3% lost in short packets, four blocks a side took 64% of a search, and all its bursts. Where a cell has many gaps, each has one block again, as in definition 3 (`TestAListedBandLeavesMostOfARecordingWithManyGaps`). A very bright carrier still rings beside those. Going by the band's measured power would be better, but only `--sk` measures it.

## One rule, by the measured power

The three rules (listed or found, every gap or strong carriers only, many gaps or few) each guessed at the carrier's power. Now the survey reads a cell that has both a stop band and a break, and measures it.

The energy that rings beyond k blocks, in samples of a unit carrier, was worked out in numpy. The noise of one bin of one block is 1.

| Half the stop band, in bins | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| 0.05 | 11 | 0.18 | 4e-3 | 2e-5 | 2e-9 |
| 2 | 2.5 | 8e-3 | 2e-4 | 1e-6 | 3e-10 |
| 20 | 0.3 | 1e-4 | 3e-6 | 2e-8 | 3e-12 |

That gives the limits in `zap/guard.go`. A channel's window rings by 1e-5 of a frame beyond 8 frames, and 130 times less for each 6 more.

- **Wrong guess.** That the stop bands of `--sk` are wide enough for one block. The table shows that they are not, for a carrier of 100,000 times the noise.
- **By frames,** a guard was set to zero, which only moved the break. Now its frames are only dropped, so a job that lists both times and bands has its old default again.
- **Cost.** Such a cell is read once more, and a carrier of 25 million times the noise beside a gap in every 5,000 samples leaves half of the input. A listed band with no carrier now costs no guard at all.
- **Test.** `TestACarrierThatIsLeftOutDoesNotRingBesideManyGaps`.
- **What a tester found before it.** With 2.5% lost in runs of 16, a carrier of the noise's power cost a search 69% of its input. In numpy, such a carrier unguarded raises one value by at most 0.75 times the noise beside a gap of 16, and 5.5 times beside any. So guards now begin at the noise's power, and later for gaps under 64 samples.
- **And after it.** Six times the noise still cost that search 69%. With no guards at gaps, 45 searches in 64 channels listed no false row, at up to 300 times the noise, and all kept their bursts at 6 times. So a search bears a carrier of a quarter as many times the noise as an input channel makes channels. As many times, and not a quarter, gave three stray rows in four channels. A yet brighter carrier beside as many gaps still costs 69% or more, and the job reports it. The test is `TestASearchBearsACarrierBesideManyDropouts`.
- **Wrong guess.** That the channel's median was the noise to compare with. On a skirt 15 dB down, a tester's unguarded carrier gave 68 times the local noise. It is now compared with the bins beside it (`TestACarrierOnTheBandpassSkirtIsGuardedByTheNoiseThere`).
