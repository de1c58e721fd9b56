# Wrong clocks published signals, even after they were put right

Three neighbouring nodes of twelve took a time 400 days ahead, as from one bad time server. They served a private signal to
a stranger, and 30 s after the clocks were right they served one that had only just been ingested.

There were two causes.

- **A node remembered that a date had passed,** to spare later reads a call, and only a read of a later date corrected that.
  The memory is now the clock's own last comparison, which each new one replaces and which counts for 10 s. Deleting it
  altogether would have cost four calls for each read of data whose embargo has ended, which in time is most data.
- **A node asked its next neighbours,** which are the likeliest to share its time server, and took the first two answers.
  It now asks four that divide the ring of nodes, in order of rack, into five equal parts, and takes the median of the five.

Spreading the four but still taking the first two answers was rejected: two wrong clocks may answer first. Waiting for all four
would add 250 ms whenever one is silent. So a node stops waiting once two agree with its own clock, which is the usual case.

Wrong clocks that are scattered, or more than two fifths of the cluster, can still outvote the right ones for as long as they are wrong.
