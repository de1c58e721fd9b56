# Copies of private samples that Python could not trace were public

- **Found by.** What remained of [two](copies-of-private-samples-were-public.md) [earlier](computed-private-samples.md) fixes.
- **How it showed.** `np.array(x)`, `np.fft.fft(signal)`, scipy's results and lists of numbers were stored as public.
- **Cause.** Private samples were a subclass of `ndarray` that marked what numpy made of them. Whatever dropped the subclass was taken for public.
- **Fix.** The subclass is gone. A program notes the embargo of all that it reads, and an array is bound by them all, unless it is given a project, is `like` a private
  signal, or is shown to be just what was fetched. The notes are shared with `multiprocessing` workers, since one process may read what another stores.
- **Private, not refused.** A refusal would lose a long computation at its last step, while `set` undoes a wrong guess. Only samples of several projects are refused: either choice would show one's to the other.
- **Cost.** An unrelated array is private too, with a warning, and can't be appended to a public signal without `project="none"`. The fault workload in `faults/clients` is such a program: it broke, and has taken the upgrade step. Reading private samples needs a temporary directory.
  A fetched array is fetched again if the program has read others that are more private. A pickled array says nothing to another program, and a private `like` is believed.
- **Still open:** [samples that come by a file](private-samples-by-a-file.md), by SQL or from another program.
- **Tests.** `test_what_is_made_of_private_samples_is_private` and the six after it in `test_copies.py`.
