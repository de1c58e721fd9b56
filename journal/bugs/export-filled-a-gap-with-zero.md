# An export filled a gap with 0, and said that it was the local mean

- **Found by.** A model tester, from an earlier one's lead.
- **How it showed.** A VDIF sub-band that was valid only in mid-scan was 0 elsewhere in `.fil`, `.sf` and `.dat`. A whole `.dat` stepped from 183 to 91 at a box's edge.
- **Cause.** The search for valid samples read 256 of them at doubling distances, and stepped over the valid stretch.
- **Fix.** It reads every weight outwards from the box, of only the streams that need a mean, and remembers the stretches that were empty.
- **Cost.** A channel with nothing valid, such as one under `--zap-band`, has all its weights read once, even for a short export. The list of gaps can't spare that, since what is zapped is not in it.
- **Tests.** `TestAGapIsFilledFromTheNearestValidSamplesHoweverFewAndFar`; `TestADeadChannelIsSearchedOnceForAllBoxes` bounds the cost.
