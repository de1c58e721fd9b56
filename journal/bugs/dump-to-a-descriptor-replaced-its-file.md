# A dump to `/dev/fd/N` replaced the file behind it

- **Found by.** A model tester that had written none of the code.
- **How it showed.** With `3>> archive`, a dump to `/dev/fd/3` succeeded and the earlier dumps were gone, in the command and in Python.
- **Cause.** Only standard output was known by its other names. Any other descriptor was followed as a link to a file, which was then replaced.
- **Fix.** A path that leads through `/dev/fd` is written through that descriptor. That covers `/dev/stderr` and `catalog backup`.
- **Cost.** None.
- **Test.** `TestAStreamToAnOpenDescriptorAddsToItsFile` and `test_a_dump_to_an_open_descriptor_adds_to_its_file`.

**What it missed.** Another tester named the descriptor through the shell, as `/proc/$$/fd/3`. Any process's descriptor is now added to. The same tests have that case.
