# Python's `header=` replaced a copy's whole header

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Adding `OBSERVER` dropped `STATE` and `FD_POLN`, which changed `power()` and `--rm`.
- **Cause.** The option replaced the description's field.
- **Fix.** It adds to it, as the command's does.
- **Cost.** A program that meant to drop keys must give them as `None`.
- **Test.** `test_a_copy_keeps_the_keys_that_are_not_given`.
