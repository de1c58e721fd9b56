# A `.singlepulse` replaced the `.inf` of a series

- **Found by.** A model tester who wrote none of the code, in [the fix that gave it one](singlepulse-had-no-inf.md).
- **How it showed.** `x.fft` lost its epoch and DM, once `x.dat` had been deleted. Beside an `x.dat` of another epoch, every pulse was 0.7 s out.
- **Cause.** Whose an `.inf` was went by whether a `.dat` lay beside it.
- **Fix.** A list's own `.inf` says so in a note, and only such a one is replaced. Any other is shared if its epoch is the same, and else the export is refused.
- **Cost.** A list can't have the name of a series with another start.
- **Test.** `test_singlepulse_spares_the_inf_of_a_series`.
- **What a second tester found.** In the other order, a `.dat` still replaced a list's `.inf`. That is refused too, and is in the same test.
