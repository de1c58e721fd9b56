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
