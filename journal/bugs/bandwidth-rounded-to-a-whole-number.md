# A bandwidth that was rounded to a whole number gave a wrong rate

- **Found by.** What remained of [bug 139](139-guessed-descriptions.md).
- **How it showed.** `BW 271` with `TSAMP 0.6827`, for 185 channels of 187.5/128 MHz, was read 1.4e-5 out. A sweep then showed more: `BW 187.5` with `TSAMP 0.3`, for 64 channels, was taken to be oversampled by 8/7.
- **Cause.** Any whole or half MHz was believed. And an interval of one digit could choose an oversampling that was within a hundredth of it by chance.
- **Fix.** A whole number is believed only if its channels are as round as it is. Otherwise it needs digits that bear it out, and the number of channels counts against it. A coarse interval chooses an oversampling only if its last place allows no other.
- **Measured.** 15 clocks over powers of two, 20 counts of channels and 72 pairs of precisions make 236,520 headers. Those that were read wrong by over 1e-9 fell from 2,728 to 1,362, and among those with a `TSAMP` from 1,192 to 111.
- **What no rule can mend.** `BW 146.5` with `TSAMP 0.683`, for 100 channels, is letter for letter the header of channels of exactly 1.465 MHz. A rule that refused it for its short interval would refuse `BW 856` with `TSAMP 0.001168` too.
- **Cost.** Of 14,280 headers of true whole bands in 17 counts of channels, 324 now need `--sample-rate`, where none did.
- **Tests.** `TestABandwidthThatIsRoundedToAWholeNumberGivesNoWrongRate`, and a new case of `TestACoarseIntervalDoesNotChooseAnOversampling`.

## A far rounder rival

`BW 146.5` for 100 channels fits both 1.465 MHz, whose odd part is 293, and 187.5/128 MHz, whose odd part is 3. `BW 856` has no such rival, so the claim above was wrong: a rule can refuse one and read the other.
A header is now refused if a clock that is 32 times rounder fits every digit of both its numbers. `TestABandwidthThatIsRoundedToRoundChannelsGivesNoWrongRate` shows it.

| Rounder by | Read wrong, of 12,480 rounded headers | Refused, of 23,988 exact ones |
|---|---|---|
| no rule | 354 | 0 |
| 32 | 164 | 569 |
| 8 | 126 | 1,671 |
| 2 | 91 | 5,238 |

The rounded ones have three to six digits. The exact ones are every half MHz up to 1,000, and only 4 of those refused have a `TSAMP` of six digits.

No reader can tell the rest. `BW 167` with `TSAMP 1.2`, for 200 channels, is the same text for 856/1024 MHz and for exactly 0.835, whose odd parts are 107 and 167. To refuse all such pairs is to refuse every short header. The manual states that limit.
