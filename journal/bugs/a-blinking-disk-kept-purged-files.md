# A disk that vanished for a moment kept purged files

- **Found by.** A model tester who wrote none of the code. 7ae9a93a does it too.
- **How it showed.** An empty mount hid a disk for 30 ms during a purge. Up to 185 of 200 files stayed on it until its node restarted.
- **Cause.** A removal took "no such file" for success, and dropped the file from the index. No probe fell in that moment, so nothing compared the index with the disk.
- **Fix.** Such a removal also looks for the disk's probe file, and fails if that has gone too. The collector then tries again.
- **Cost.** Two more calls to remove a file that is already gone.
- **Test.** `TestAFileIsNotForgottenWhileItsDiskIsHidden`.
