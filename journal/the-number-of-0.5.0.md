# The number of 0.5.0

## The question for 75 machines

1. Is the p95 of sixty users' jobs a third of f4416be1's, with a tenth of the machines hogged and one node lost at the peak? Is any size slower?
2. Is a lone job of 2^33 samples any slower?
3. Do the default seals cost the crowd more than a tenth?

One machine can't say. Its processors are full in every burst, and its bytes are cheap: the same build gave 0.6 there, and 0.45 and 0.19 on [machines](two-schedulers-on-75-machines.md). The target is stated for 75 machines of two cores.
