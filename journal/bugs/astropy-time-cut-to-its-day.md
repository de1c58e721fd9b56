# An astropy time was cut to its day

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With `out_subfmt="date"`, an embargo ended up to a day early.
- **Cause.** The copy that is printed kept that setting.
- **Fix.** It is set too.
- **Cost.** None.
- **Test.** `test_an_astropy_time_is_whole_however_it_prints`.
