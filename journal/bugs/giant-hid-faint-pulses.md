# A giant pulse hid faint ones during its sweep

- **Found** by an earlier test of the search, as a known issue.
- **How it showed.** A pulse of S/N 15 was rejected within half a sweep of one of 3,000.
- **Cause.** Summed with no delay, a giant is a plateau as long as its sweep. That was taken for undispersed interference, and its times were left out of every candidate.
- **Fix.** A candidate whose sweep is 16 times its width is also summed along the tracks just before and after it, which cross the same glare. If it stands well above them, glare does not count.
- **Cost.** In 40 made-up filterbanks, 39 faint pulses were found where 23 had been. Of 480 sparks in 40 others, 4 gave a row where 3 had. A candidate near glare is summed twice more.
- **The 131,193 rejections.** That search [on 75 machines](remakes-that-cascade.md) was of giants at DM 71. On one machine, 2 s with eight such pulses gave 20,730 rejections before this fix and 20,729 after, and all eight were listed both times. So the rejections are tracks that cross a giant, and cost none of the giants. A faint pulse within their sweeps could have been lost, which is the bug that this fixes.
- **Tests.** `TestAGiantPulseHidesNoFaintOneDuringItsSweep`.
