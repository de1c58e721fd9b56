# A stop band moves a wide channel's level

- **Found** by a model tester who wrote none of the code.
- **How it showed.** With a bandpass that slopes by 6 dB across one channel, the level steps by 2.7% while `--sk` leaves carriers out.
- **Cause.** A stop band is weighed as if the noise were flat.
- **Fix.** The survey measures the noise beside each stop band that `--sk` finds, and a mark carries its ratio to the channel's. The weight falls by that many times the band's share. Channels that are added compare their levels too. Steps of 1.5% to 2.7% became 0.02% to 0.5%, which is the noise of the test.
- **Cost.** Each cell with such a stop band takes 128 transforms in float64, or 16 for each stopped bin, and has a mark of its own. A mark grows from 40 bytes to 48. By estimate, a carrier that is always there now moves a cell's level by 0.4 to 1.2 times that cell's own noise.
- **Paths not taken.** Clearing the values, as beside a gap, would lose every cell that `--sk` is meant to save. A gain on the samples can't differ between channels without ringing. Correcting values as they are stored would have one task walk every bin of a long fold. float32's spectrum is too coarse for weights beside a bright carrier.
- **Left.** A listed band never comes or goes, so it is still weighed as flat, with any stop band that is joined to it.
- **Tests.** `TestAStopBandThatComesAndGoesLeavesAWideChannelLevel` and `TestStopBandsThatComeAndGoLeaveWideChannelsLevel`.
