# Cut-outs of a 2-bit recording lost a burst's fluence

- **Found** by a model tester who wrote none of the code.
- **How it showed.** Three bursts kept 62%, 46% and 15% of their fluence in dedispersed voltages or an exported stretch, against 94% in a filterbank of the recording.
- **Cause.** Only detection gave 2-bit samples levels that follow the power. Everything else turned them into floats at the fixed levels, and no later job could know what they had been.
- **Fix.** Whatever turns the bits into other numbers sets the levels first: every job of definition 5, a plot, a part of a channel, and a `.dada` file. Whatever gives the recorded values stays exact, and comes back as 2 bits:
  an exported `.npy` states its levels, and Python packs an array from a 2-bit signal if every value is one of them, or zero in a gap.

| Other way, not built | Why not |
|---|---|
| Follow the power in every read | The samples would differ from the file's and from other readers', and the sampler's states could not be counted |
| Write `.dada` at 2 bits | It can't hold a gap or other levels, and programs that read today's floats would break |
| Mark floats with a header key | The key would outlive a user's change to the samples, and jobs would then rescale values that are no levels |

- **What is left.** A program that squares the values which it reads still sees the fixed levels. A cut-out that was stored before can't be mended, since dedispersion has mixed its samples.
- **Tests.** `test_two_bits.py` gives noise a burst of nine times its power, and measures that in each product.
