# Slices could not be stored in turn, and dask's blocks lost their DM

- **Found by.** A model tester of the fix that compares an appended slice with its signal.
- **How it showed.** A first slice was stored, and the next was refused for its `SOURCE`. So too for a band, rate or kind that only one of the two signals had been given,
  and for a dask slice with a step or reversed channels. `x.blocks[1]` was stored with no DM, and so dedispersed twice.
- **Cause.** A first slice keeps only the DM, but an appended one brought its signal's whole description. Any dask slice with all channels passed for a stretch of time.
  `blocks` and `vindex` were not among the dask steps known to select.
- **Fix.** Only what both signals state is compared. A dask slice is run on a stand-in that gives each sample's place, which shows whether it is a stretch.
- **What failed.** At first a default kind or rate was never compared. Another model tester then appended oversampled voltages, and a spectrum, to ordinary ones with no error.
  A signal that has a band states its kind and rate.
- **Cost.** If a first slice was given a band but not its signal's kind or rate, the next is refused until it is given the first one's.
- **Tests.** `test_slices_are_stored_in_turn_whatever_the_first_was_not_given`, `test_a_band_implies_the_kind_and_rate_of_what_is_appended`, and `test_lazy_samples_keep_their_dm`.
