# Headers with a sound rate were refused as rounded twice

- **Found by.** A model tester, with headers like real instruments'. Release 73ec1df read both of these rightly.
- **How it showed.** `BW 9.9456` with `TSAMP 16.276`, for 185 channels oversampled by 8/7, was refused. So was `BW 0.0267028808594` with `TSAMP 37.4491428571`.
- **Cause.** In [the choice of the exact rate](118-rate-from-rounded-bandwidth.md), each number could be a rounding of the other, and neither had far rounder digits. The first band's digits hide a round rate, 61,440 Hz.
- **Fix.** In such a tie the bandwidth wins if its rate has one digit, but for factors of 2 and 5. Two numbers of ten digits or more that agree to 1e-10 are accepted.
- **Measured.** Of 872,448 made-up headers, with 12 counts of channels and 64 pairs of precisions, 58,252 are refused, down from 61,355. The same 1,996 are wrong by over 1e-9 before and after:
  those looked at had a number of six digits or fewer that looks exact.
- **What failed.** Dividing the number of channels out of the bandwidth's digits. It let through 49 more wrong rates.
- **Cost.** None.
- **Tests.** `TestTheBandOfManyChannelsIsExactIfTheirRateIsRound`, and a new case of `TestTheExactOneOfAnIntervalAndABandwidthGivesTheRate`.
