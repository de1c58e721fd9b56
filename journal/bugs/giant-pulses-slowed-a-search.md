# Giant pulses slowed a search

A search on 75 machines took 45 s, where it had taken 11 to 17. The change below gains only speed, and came while only bugs were being fixed, so it is in [not-taken](../not-taken/README.md) as `cheaper-verdicts.diff`.

Since giants were left out of the measure of noise, they saturate their channels. Any track that crosses one, at any DM, then gives hits, which are rejected one by one.
At DM 800 a giant of DM 71 gave a block 93,000 to 255,000 hits and up to 630 rejections. Most of those were 6 to 23 samples wide, and near the threshold.

The case is 2^28 samples of 400 MHz with two pulses of S/N 2,400, and `--dm 0:1000:0.13 --channels 4096 --average 8`. It rejects 26,572 candidates. These are processor seconds, from one profile each on a busy machine:

| | Before | f219326c | What changed |
|---|---|---|---|
| Summing candidates again | 22.9 | 13.7 | Levels are added four to a word, and glare is a list of stretches. |
| Dropping repeats, and finding the next | 6.4 | 4.2 | A hit meets the verdicts only when its turn comes. |
| Finding glare | 3.1 | 3.1 | |
| All of the blocks' work | 37.6 | 25.5 | The model expects 1.3. |

The table and the rejections are the same. The stage's wall time hardly moved, 39.2 s against 38.7, but the second run shared its cores with other work.

On a quiet machine of 32 AVX2 cores, four nodes searched 2^29 samples with eight such pulses to DM 2,000, and rejected 466,327 candidates. That took 34.4, 30.7 and 31.2 s. In turn with those, three runs of 772ecfd5 were each stopped at 40 s.
On noise, one core's own part took 0.56-0.59, 0.27-0.29 and 0.35-0.37 s on the three shapes, against 0.55-0.61, 0.26-0.27 and 0.33-0.35 before. A whole search took 1.05-1.12, 1.12-1.16 and 1.22-1.25 times its filterbank.

The guess was that arithmetic was the cost. What is left is about 100 ns for each channel of each candidate, whose boxcars are mostly short, so it is probably cache misses.
Prefix sums would miss as often, and triple a task's levels, so they were not built. Letting a rejected giant clear all that it touches would hide a burst that crosses a saturated spark, and was not built either.
The next things to try are fetching a track's levels ahead, and judging together the candidates that are near in time.
Copying and filtering the glare for each candidate was suspected too, but is 0.02 s of the 1.16 s spent judging six giants. `TestAGiantPulseLeavesFewCandidatesToJudge` counts 891 candidates for one, and is expected to fail.

## Checksums that differ

Two cuts of that case, with 3 and 18 tasks of the search stage, listed the same rows to every digit, and rejected 26,572 and 26,563.
Transforms of other lengths round a few levels the other way. A table's salt is a hash of sums of levels, so its checksum then differs although its rows do not.
