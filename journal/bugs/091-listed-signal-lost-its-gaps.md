# A copy of a Signal from `db.list()` lost its gaps

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 160,000 lost samples became valid zeros.
- **Cause.** A listing leaves out `has_gaps` and `weighted`, and their absence was read as false.
- **Fix.** The copy asks for the whole description if it lacks it.
- **Cost.** One call.
- **Test.** `test_a_copy_of_a_listed_signal_keeps_its_gaps`.
