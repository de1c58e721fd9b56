# A rounded bandwidth overruled an exact interval

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `BW 0.195312` with `TSAMP 5.12` gave 195312 Hz, and a file an hour in started 9 ms late.
- **Cause.** The bandwidth was taken as exact whenever it agreed with the interval's digits. If they disagreed, the interval was taken, with
  a note.
- **Fix.** `rate.go` asks which number is a rounding of the other. Where each could be, the one whose digits have the far smaller odd part
  wins, since clocks are round numbers over powers of two. Numbers that disagree, or are both rounded, are refused. `CHAN_BW` and
  `BYTES_PER_SECOND` go the same way, and `dada_start.go` does the like for `UTC_START`, `PICOSECONDS` and `MJD_START`, whose fractions
  could be counted twice or dropped.
- **Cost.** Oversampling by an unusual factor needs `OS_FACTOR` or `--sample-rate`. About one arbitrary six-digit bandwidth in twenty, by
  estimate, looks like a rounded clock, and needs `--sample-rate` if the interval does not rule that out.
- **Test.** `twice_test.go`. One case of `TestDADAStartAndRate` took a rate that its bandwidth contradicted, and now states `OS_FACTOR`.
- **What was tried.** Allowing a whole unit of the last digit, for numbers that were cut short, let `BW 16.01` pass for 16. A cut can only
  lower a number.
