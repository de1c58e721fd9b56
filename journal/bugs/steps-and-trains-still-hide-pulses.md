# Steps in gain, and trains in several bands, hid pulses

- **Found** by an earlier test of the search, as known issues.
- **How it showed.** A step of 70% in the power, or trains of impulses that alternate between the halves of the band, hid a pulse of S/N 15.
- **Cause.** Both swell a cell's deviation and move its mean. A cell had one baseline, and a spark had to fill all the disturbed channels. A step of a few percent disturbs no channel, yet shifts their sum by many deviations.
- **Fix.** A stage sums the logarithm of the power in 16 strips of the band. A second finds steps and impulses in those, cuts the cells at the steps, gives the impulses no weight, and measures again. A table lists as unseen any stretch whose baseline is still far too high.
- **Tests.** `TestStepsAndTrainsLeaveAPulseItsBrightness` and `TestStepsAndTrainsAreFoundHoweverTheJobIsCut` fail without it. `TestPulsesAndDriftsAreNeitherStepsNorTrains` guards real pulses.

Each row is 16 synthetic filterbanks of 128 channels, with one burst of S/N 15. Without interference all 16 are found.

| Interference | Found before | Now | False rows before | Now |
|---|---|---|---|---|
| a step of 2%, 70% or 300 times | 14, 0, 2 | 16, 16, 16 | 1 | 0 |
| of 70%, in half, a sixth or a sixteenth of the band | 4, 12, 14 | 16, 16, 14 | 0 | 0 |
| of 70%, and back after 1,500, 700 or 300 samples | 0, 0, 0 | 16, 16, 15 | 2 | 0 |
| a ramp of 30% over 30 or 300 samples | 2, 4 | 16, 14 | 0 | 0 |
| trains in 2, 3 or 8 bands | 0, 0, 0 | 16, 16, 16 | 132 | 0 |
| wide trains in 5 bands | 0 | 14 | 515 | 9 |
| trains in 16 bands | 0 | 15 | 1,217 | 25 |

Seeds 9101 to 9103 of `bench/search/bursts.py` gave 404 of 420 bursts before and after, at the same S/N, and no false row. That was before the last rule below, which spares more pulses.

## What failed

- A running median was weighed and not built: beside a step it is out by two deviations of a sample, which a wide boxcar adds up.
- Asking only that a step lasts, in both halves of its band, cut very wide pulses in two. Edges that sweep are now spared.
- One edge of a spark passed for a brief step, and its tail gave a false row. A brief step now needs a partner.
- Blanking each strip by itself left bits of an impulse, which passed for a pulse. A chain now goes whole.
- A floor of 1/64 under the logarithm left float32 no digits in a cell that a spike floods.
- The teeth of narrow giants, and the ragged edges of smooth ones, passed for trains. Both are now spared.

## Cost, and what is left

On one busy core, three alternating runs of `BenchmarkAgainstItsFilterbank` took these multiples of the filterbank's time.

| Shape | Before | Now |
|---|---|---|
| frb | 1.02-1.10 | 1.25-1.32 |
| low | 1.11-1.32 | 1.22-1.59 |
| micro | 1.21-1.37 | 2.62-3.16 |

Of 110 shapes that fitted their tasks' memory, 12 no longer did, which [is fixed](searches-no-longer-fitted-a-task.md).
A step in under an eighth of the band is not found, and a slow ramp is only cut.
Bright pulsars were taken for trains, and impulses of many trains lined up by chance: [a later fix](bright-pulsars-were-taken-for-trains.md) has those.

Each `measure` task fetches whole outlines. In `bench/model`, a search of 2^33 samples on 75 nodes sends 6.0 bytes a sample where it sent 4.0, so that test's limits rose by 2. Its three cases take 12.0, 17.6 and 13.8 s, where they took 9.8, 12.3 and 13.1.
