# A plan cost NaN

- **How it showed.** With a rack down, some searches of small sealed recordings were refused as `internal`: "json: unsupported value: NaN".
- **Cause.** A stage that is streamed to takes the shares of the stage before. It did so even if it had fewer tasks, and so ran on only the first few nodes. Its shares then summed to under 1, so it was priced too low.
  If those nodes had been too busy to get any share, it had no work at all, and the price divided 0 by 0. The guess was the price of decoding, but that only makes a node so busy. The test also met it with nothing to decode.
- **A second cause**, which only the test found. A node that held 0.9999999999999999 of the input needed 2e-17 s of its link. Newton's steps were then too small to add, and the shares were divided by their total of 0.
- **Fix.** Shares are inherited only between stages on the same nodes. A need that is only rounding sets no limit.
- **On real processes.** 15 nodes in five racks, sealed 9+3 with no spare, each rack down in turn: 3 of 40 searches were refused before, and none of 80 after. The last 40 were also verified.
- **Test.** `TestEveryFigureIsFiniteWhicheverNodesAreDown`, which also requires each stage's shares to sum to 1. It keeps 400 seeds for each kind of job, and passed once with 6,000 for six kinds.
