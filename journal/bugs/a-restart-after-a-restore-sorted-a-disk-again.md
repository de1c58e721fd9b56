# A restart just after a restore sorted a disk again

- **Found by.** The simulation, in 2 of 301 cases, once adoption had come to link stripes.
- **How it showed.** Lost+found kept links to pages that were written after the restore. Nothing was lost.
- **Cause.** A disk counted as sorted a tick before its marker was written. A node that stopped in between sorted the new files too.
- **Fix.** The marker is written in the same step.
- **Test.** The cases `seal-found,1,0,stop,call:replica.put,1` and `restore-with-loss,1,0,stop,call:replica.inspect,64` failed 16 of 20 runs, and then none of 20.
