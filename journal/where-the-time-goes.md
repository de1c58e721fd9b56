# Where the time goes

## The questions for 75 machines

One machine can't hold the main job at full size beside its slow links, and it hides what the wire costs the processors. So, before any change for speed:

1. How far is a lone job of 2^33 samples from its limit, at DM 71 and 500, quiet and with a tenth of the machines hogged? In which stage, and is it work, a tail or waiting?
2. Does `bench mixed --crowd` show on separate machines the failure that sixty users' jobs showed, and at what rate? Later comparisons need that rate.
3. What breaks first as the rate rises past it?

The target is stated for 75 two-core machines, so no smaller cluster answers them.
