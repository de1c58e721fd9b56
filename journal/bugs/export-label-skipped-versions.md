# `export --label` wrote one of a name's results

- **Found by.** A model tester who wrote none of the code (bug 244).
- **How it showed.** Three cut-outs at one DM were three versions of one name. The export wrote the last, and `drop --label` deleted all three.
- **Cause.** The export took each name's latest version, and the drop took every version.
- **Fix.** The export writes every version, the earlier ones as `NAME@VERSION`. It leaves out only one that a later version repeats, from the same input with the same options.
- **Wrong guesses, and paths not taken.** Writing repeats too would put one observation twice in a folder that `psradd *.ar` adds up.
- **Cost.** A label whose input changed between two runs now gives two files.
- **Test.** The script `night.txtar`.
