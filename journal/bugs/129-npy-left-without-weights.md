# A failed export left samples without their weights

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After Ctrl-C or a full disk, the new `.npy` was there with no weights, which means that all are 1.
- **Cause.** The samples got their name before the weights were begun. A `.dat` and its `.inf` were alike.
- **Fix.** `fileSet` writes and syncs every file first. It then hides the old ones, names the companions, and names the samples last, and
  undoes that on failure.
- **Cost.** The old and new exports need room at once. A kill during the renames leaves no samples, and the old ones under a hidden name.
- **Test.** `file_set_test.go`.
