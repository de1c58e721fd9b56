# Private samples that come by a file are public when Python stores them

- **Found by.** What remained of [the rule for untraced arrays](untraced-copies-were-public.md).
- **How it shows.** `db.ingest("copy", np.load("exported.npy"))` is public, in a program that has read nothing private from the cluster.
- **Fixed: a mapped export.** An export names its project and date in a comment in the header. With `mmap_mode`, every view of the array leads to the mapping, which
  begins with that header, so `ingest` takes the terms from it as the command does. It costs an ingest one look at the array's base.
- **Why the rest has no sound fix.** Plain `np.load` drops the comment, closes the file and calls nothing of ours, and `np.save` writes no comment. Take a program that loads a
  file, imports `chirpdb` and stores `2 * x`. Its state is the same whether the numbers came from a private export or from the user's own simulation, so any rule in
  the client treats both alike. The second must stay public, as every release has documented. The cluster can't tell either: it could match an exact copy of a whole signal, but not `2 * x`.
- **Tried.** An audit hook on `open` saw `np.load`'s path, but not a load before the hook was added, and it could not know what `np.save` wrote. It can't be removed, and
  it made `copy.deepcopy` 37% slower in a program that used nothing of ours. Privacy would have depended on the order of a notebook's cells.
- **Rejected.** A note of each export in the user's directory would make all their later programs private, and would not travel with the file. An export that `np.load` refuses would defeat its purpose.
- **Tests.** `test_an_array_mapped_from_an_exported_file_is_as_private_as_that`. `test_an_array_from_an_exported_file_is_private` is expected to fail.
