# An integer option with a leading zero was octal

**Found by** a model tester that had written none of the code.

**How it showed.** `export --start 050000`, as from `seq -w`, wrote the samples from 20480, and `--bins 0512` gave 330 bins. Both succeeded.

**Cause.** pflag parses integers with base 0.

**Fix.** Every integer option of every command drops leading zeros first, so a new one can't be missed. Lists, SQL and HTTP were decimal already.

**Cost.** A script that meant octal gets another number. The manual never offered it.

**Test.** `dedisperse.txtar` exports with and without the zeros, and compares the files.
