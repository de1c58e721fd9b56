# VDIF files of two set-ups were joined

- **Found by.** A model tester that had written none of the code.
- **How it showed.** EDV 3 files of two sidebands became one signal, half of it upside down.
- **Cause.** Only each thread's earliest header was kept.
- **Fix.** `setupWatch` follows each thread's station, sideband, width and tuning. A set-up counts once two frames in a row have it, so one damaged header refuses nothing.
- **Cost.** The scan parses each frame's whole header.
- **Test.** `TestVDIFOfTwoSetupsIsNotJoined`.
