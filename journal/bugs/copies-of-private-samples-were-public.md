# Copies of private samples were public when stored

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `x.copy()`, `2 * x`, `to_dask()`, `to_xarray()` and exported files were stored as public, and the lazy ones lost their
  DM.
- **Cause.** Python knew only views of a fetched array, and an export said nothing of access.
- **Fix.** Private samples come as a subclass of `ndarray` that marks whatever numpy makes of them. A dask array's graph names its signals.
  An exported `.dada` or `.npy` names its project and date, which the node applies unless the ingest names a project.
- **Cost.** `type(x)` is a subclass for private samples. `np.array(x)` and code that calls it still give an array of unknown origin.
- **Test.** `test_what_is_made_of_private_samples_is_private` and those after it in `test_copies.py`.
- **What else was tried.** Knowing copies by their content would catch `np.array(x)`, but not arithmetic, and would take equal samples from
  elsewhere for private.
- **Later.** The subclass has been [replaced](untraced-copies-were-public.md).
