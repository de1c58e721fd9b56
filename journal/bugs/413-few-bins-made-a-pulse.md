# A profile of few bins gave pure noise a high S/N

- **Found by** a model tester who wrote none of the code.
- **How it showed.** `profile()` gave noise an S/N of up to 239 at 32 bins, and 5,187 at 8.
- **Cause.** The deviation came from as few as two bins. The error of their level was not counted, nor the long tail of a sum of few powers.
- **Fix.** With under 128 bins of noise, the deviation is at least the radiometer's, and at least what the bands show each by itself. An S/N that the other two effects would take under 6 is lowered to what it is worth.
- **Wrong guesses.** Counting the level's error in every S/N took a broad pulse from 40 to 26, which is not what other programs print. The radiometer's bound at any number of bins hid a pulse in a made-up profile with less noise than its band implies.
- **Found again** by a second tester: one channel with 15/16 of its time lost gave S/N 21, since the radiometer's bound counts lost time. A single channel with few bins must now pass Student's test, or else the most noise that its weights allow.
- **Left.** A real pulse's S/N in such a profile is still only as good as its few bins.
- **Test.** `TestNoiseHasNoPulseHoweverFewItsBinsOrSpectra`.
