# A core among a thousand

## The question

A thousand processes on 32 cores all serve within 45 s, and run checked jobs. But they share those cores, so they can't offer the catalog, the admitter or the relays the load of a thousand cores.

- Does a core among 1,000 do at least 80% of the work that it does among 16?
- At that load, is a sound node counted as down, or are commits held for over 5 s, when a node dies, the leader pauses or a tenth are cut off?
- What is the next limit?

Three hundred machines would not answer this: the model has the control plane filling at about the rate that 1,000 need. The 16 go first, which also tries the script before the dear run.

No more than 500 machines were to be had, so the same questions go to 499 one-core nodes, and stay open for 1,000. That is still worth running: at the rate of the 16 they would offer about 30 jobs a second, and 0.3.0's catalog was full at 9.
