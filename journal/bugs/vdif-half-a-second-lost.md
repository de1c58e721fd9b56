# VDIF that lost half a second had its polarisations read as channels

**Found by** a model tester that had written none of the code, in trying to break the fixes of lost VDIF frames.

**How it showed.** A recording of 1.4 s was stored at half its rate, as four channels of one polarisation.

**Cause.** The rate was counted from the valid frames of its one whole second, and half the rate fits `--bw` with twice the channels.

**Fix.** `--bw` shows one polarisation only if two seconds' ends bear the count out, and no invalid frame's number contradicts it. Counting the invalid frames would have mended only
the tester's case, and not frames that are missing.

**Cost.** Such a short recording needs `--npol`. **Test.** `TestLosingHalfOfASecondDoesNotTurnPolarisationsIntoChannels`.
