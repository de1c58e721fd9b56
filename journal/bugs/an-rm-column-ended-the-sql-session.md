# A query's `rm` column ended the SQL session

- **Found by.** A model tester who wrote none of the code.
- **Cause.** A column's value first clears its option, which took every option for a pointer. `rm` is a pair of them.
- **Fix.** Only a pointer is cleared. The other kinds are assigned whole.
- **Test.** The `night` part of the SQL tests.
