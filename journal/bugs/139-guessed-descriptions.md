# Descriptions that were guessed

Model testers that had written none of the code found these. [Drift beside a gap](wide-channels-drift-beside-a-gap.md) has its own entry.

## A rounded header looked exact

`BW 0.427` with `TSAMP 1.755` gave a rate 0.88 s an hour out. Any number of four digits or fewer was taken for exact if the other was its rounding.
Now `borneOut` must show that it is. That replaces three tests of a number's looks.

The sweep had 1,124,552 made-up headers: 20 clocks, 32 divisors, 4 counts of channels, 4 oversamplings, and 10 formats for each number, or no `TSAMP`.
Of those, 45,453 are as recorders write them: six digits or more, with one number exact.

| Rule | Wrong by over 1e-9 | Refused | Recorders' headers refused |
|---|---|---|---|
| before | 51,701 | 187,104 | 52 |
| borne out, with a chance of 1%, and the old search for a nearby clock | 10,531 | 260,972 | 480 |
| no such search for a short number, and an interval of two decimals may be coarse | 6,557 | 236,501 | 86 |
| a chance of 2%, and any whole or half MHz (chosen) | 7,481 | 228,239 | 14 |

- **Rejected.** Taking only numbers that agree exactly or have ten digits. It refuses `BW 856` with `TSAMP 0.001168`, and `BW 0.195312` with `TSAMP 5.12`.
- **What no rule can mend.** A rounded header may be, letter for letter, a likely exact one: `BW 271` with `TSAMP 0.6827`. All but 504 of the 7,481 have no `TSAMP`, or a bandwidth that was rounded to a whole or half MHz.
  Of those 504, most that were looked at are under 2e-5 out. Two had a whole `TSAMP`, which since then needs bearing out too.
- **Tests.** `TestShortNumbersThatAreBothRoundedGiveNoWrongRate`, `TestTheRatesOfRealBandsAreReadAsRecordersPrintThem`.

## Filtered real samples followed `OS_FACTOR 2/1`

A node took a missing key for "as the signal". It now compares where frequency 0 lies, whatever is stated, and Python gives a plain array the signal's key, as it does its band.
A plain `.npy` needs `--header OS_FACTOR=2/1`. See `test_filtered_real_samples_do_not_follow_oversampled_channels`.

## A profile was cut in mid-turn

Python checked a phase only where it could tell the place. It now sends the first bin, and the node, which knows the place, checks it for every client. That also refuses a file that follows a profile which ends in mid-turn.
A new array of another length than its `like` needs a `start`, which must not be in mid-turn. A new array that is appended to a profile with no weights is taken to begin at bin 0, since nothing can show otherwise.
See `test_any_part_of_a_profile_keeps_its_phases`.

## A copy kept only weights of 0 and 1

So a value of weight 0.06 went into a search file as a whole one, and a short sub-integration counted as a long one. A batch may now have rows of weights, which are stored as a job's are.
Refusing such copies was rejected, since every profile has counts. Slices lost even their zeros, and now keep all their weights.
A profile with counts can't be joined to one with none, whose bins would count as one spectrum each. See `test_weights.py`.

## A dedispersion with no constant could not be copied

Giving the copy the usual constant had [made a job wrong](originals-refused-after-the-upgrade.md), since the reference may have been left out too. A node now stores the constant 0 as "not known" for voltages.
The copy is then what its original is, and jobs refuse to dedisperse either. Python's own constant has gone.
