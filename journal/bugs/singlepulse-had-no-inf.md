# A `.singlepulse` had no `.inf`

- **Found** by a model tester who wrote none of the code (bug 239).
- **How it showed.** PRESTO opens one of the same name, for the epoch.
- **Cause.** None was written.
- **Fix.** It is written too, unless a `.dat` of that name owns it.
- **Cost.** None.
- **Tests.** `test_singlepulse_points_into_the_dat_of_its_dm`.
