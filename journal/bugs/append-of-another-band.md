# Python appended fetched samples of another band or DM

- **Found by.** A model tester that had written none of the code.
- **How it showed.** An array from a 700 MHz signal was appended at 1400 MHz, and raw samples as dedispersed.
- **Cause.** An append dropped all of the array's description, where only its start should go.
- **Fix.** It keeps the rest, so the node refuses a difference. A slice keeps its DM, or its lack of one.
- **Cost.** None.
- **Test.** `test_fetched_samples_of_another_kind_are_not_appended`.
