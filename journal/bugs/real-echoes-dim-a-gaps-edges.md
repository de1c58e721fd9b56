# A real response's echoes dim the power beside a gap

This is fixed from definition 5 on, but for a response that changes from bin to bin: see [the fix](#the-fix).

- **Cause.** The response 1 + 0.9 cos(2π 512 u) puts 14% of an impulse's energy 512 samples to each side. Within 512 samples of a gap one echo is missing, and the weight is still 1.
- **The idea.** Treat it as a complex response is treated: measure the delays that hold 99% of the energy, and widen each gap by them. That path serves only voltages. A job that also detects is refused.
- **The trial** was a model in NumPy, not the methods. It folded 2^20 samples of noise into 16 bins, with 1,024 lost in each period of 4,096. The table has the least and greatest bin, which should be 1, and the share of the weight that is kept.

| Real response | Delay | As it is | Wider gaps in the weights only | Wider gaps, with their power cleared | Validity convolved with the impulse's energy |
|---|---|---|---|---|---|
| the echoes | 512 | 0.852 to 1.003 | 0.991 to 1.003, 67% | 0.991 to 1.003, 67% | 0.991 to 1.005, 100% |
| smooth | 1 | 0.987 to 1.002 | 0.987 to 1.006, 100% | 0.987 to 1.003, 100% | 0.987 to 1.003, 100% |
| passes half of the band | 21 | 0.986 to 1.002 | 0.986 to 1.088, 99% | 0.986 to 1.002, 99% | 0.986 to 1.003, 100% |
| passes a hundredth | 1,029 | 0.923 to 1.033 | 0.959 to 1.054, 33% | 0.959 to 1.033, 33% | 0.933 to 1.043, 100% |
| masks 5% of 1,024 channels | 470 | 0.988 to 1.001 | 0.990 to 6.039, 69% | 0.990 to 1.007, 69% | 0.992 to 1.004, 100% |
| masks 5% of the bins | 419,163 | 0.976 to 0.991 | nothing left | nothing left | 0.989 to 1.004, 100% |
| a measured bandpass, with 20% noise | 387,782 | 0.982 to 0.996 | nothing left | nothing left | 0.992 to 1.006, 100% |

- **Wider gaps in the weights only** leave power with no weight, and made a bin 6 times too bright. The echoes pass only because their delay is a whole number of bins.
- **Clearing that power too,** as a second job on voltages does, is right. But masks and measured bandpasses, the usual real responses, spread a few percent of their energy over the whole transform. One gap would then take all of the data, to mend an error of 1 or 2%. Refusing them in one job, as complex ones are, would leave only that route.
- **What would work** is the last column: a weight is the validity convolved with the impulse's energy. It needs that energy by delay for each stream and each fine channel, in the job's record, the methods' weights and the reference. A stored gap can't express it for voltages. It was not built.

## The fix

The driver measures a real response as it does a complex one, and takes the even floor from under its energy by delay. That floor is what made a mask of single bins cost all the data.

- **Voltages** have each gap widened by the delays that hold 99% of what is left.
- **A filterbank or profile** gets up to 12 discrete echoes, and the rest by octaves, as further probes of a value's leak. So a value is cleared only if the echoes would move it by over 1.5 times its noise, and no method or reference needed new arithmetic. The fold above keeps 8 of its 12 bins.
- **Not taken:** convolving the validity with the echoes, which keeps all 12. It is right only if every fine channel has the same echoes, and a wrong weight is worse than none.
- **Refused:** echoes that pass over 8,192 values, since every value between is probed for every gap; and `--zap-by frames` with echoes beyond the dropped frames. A filter with a response now zaps by `filter` unless told otherwise.
- **A trap.** A window of 2^20 neighbouring bins gives even a flat response of 2^30 bins an echo at 1,024 samples. If the windows show nothing longer than that, the short delays come from 2^18 evenly spaced bins instead.
- **Still open.** The floor dims all times alike, by its share of the energy times the share of the signal that is lost. A random mask of 30% of the bins, with a quarter of the time lost, gave 1.874 for 2. `TestNoiseKeepsItsLevelThroughAMaskOfSingleBins` shows it.
- **Not tested.** Shares are of a whole stream, so an echo that only a few of its fine channels have is taken for a weaker one in all.
- **Tests.** `dsp/method/echoes_test.go`, and `test_noise_folds_flat_through_a_response_with_echoes`.
