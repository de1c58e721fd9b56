# Many listed times on many channels passed the memory budget

Found by a model tester that had written none of the code.

**How it showed.** 4,096 times on 4,096 channels took every node to over 1,500 MiB, where 1,326 are allowed.

**Cause.** The survey kept a mark for each channel and time, which tasks copied to the heap several times.

**Fix.** Listed times are no longer marks. Tasks take them from the recipe, as one gap for all channels.

**Cost.** None.

**Test.** `TestListedTimesAreNotKeptForEachChannel`, in `dsp/zap`.
