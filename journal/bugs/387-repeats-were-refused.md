# The repeat of an extract or a join was refused

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** After a lost reply, an extract failed with "exists" if its input had grown. A join that had changed nothing failed, or was made again, after a drop.
- **Cause.** An extract kept no reply, and a join kept one only with a change.
- **Fix.** An extract commits its reply. Any call with a `request` that succeeds without a change has its reply committed afterwards, in one place.
- **Cost.** One commit for such a call.
- **Test.** `TestNoLateOrRepeatedRequestUndoesLaterWork`.
