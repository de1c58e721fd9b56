# A changed array was stored at 2 bits

- **Found by** a model tester who wrote none of the code.
- **How it showed.** `np.clip(x, -1, 1)`, stored `like` a 2-bit recording, gave an FFT that was 36% off. An impulse became one sample and 255,999 gaps.
- **Cause.** The client asked only whether every value was a level or zero.
- **Fix.** It compares the array with the signal, or with the fetch that it is a view of. Any difference makes it floats, and its zeros stay samples. An append to a 2-bit signal must have 2 bits, and is as before.
- **Left.** A copy of a part no longer says where it was, so it can't be compared. It keeps 2 bits if it has all four levels, and zeros only if the signal has gaps. Storing every such part as floats would flatten its bursts, which was an earlier bug.
- **Cost.** The samples are fetched once more.
- **Test.** `test_only_a_recordings_own_samples_are_kept_at_two_bits`. Two older tests made their gaps by zeroing a copy, and now make them by an append.
