# Steps in gain, and trains in several bands, still hide pulses

- **Found** by an earlier test of the search, as known issues.
- **How it showed.** A step of 70% in the power, or trains of impulses that alternate between the halves of the band, hide a pulse of S/N 15.
- **Cause.** Both swell a cell's deviation. A cell has one baseline, and a spark must fill all the disturbed channels.
- **Open.** Two cures were designed, and neither was built. Sparks in a few eighths of the band would also take bright pulsars whose sweep is under four widths. Parting a cell's samples into high and low fails near its ends, and leaves its neighbours' slopes wrong. Nor would it see a step of a few percent, which disturbs no channel but shifts the sum of thousands by many deviations. A running median would serve, but changes the noise of wide boxcars, and needs power from beyond a task's stretch.
- **Tests.** `TestWhatBrightNeighboursStillHide`, which is expected to fail.
