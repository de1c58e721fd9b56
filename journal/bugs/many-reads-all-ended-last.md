# Many reads by one client all ended last

**How it showed.** One Go client made 400 reads of 8 MiB at once, and finished none in 20 s.

**Cause.** The guess was that parts were abandoned and repeated. But the links carried as much as for 8 readers. All 1,600 parts shared them evenly, so each was a third done.

**Fix.** A client receives 64 parts at once, and the rest wait in order. Parts of up to 256 KiB don't wait.

| Reads finished in 20 s, from 12 nodes | Before | After |
|---|---|---|
| 400 readers, 100 Mbit/s links | 11, 0, 0 | 128, 114, 118 |
| 400 readers, 1 Gbit/s | 858, 662 | 1,265 |
| 8 readers, 1 Gbit/s | 954, 978 | 960 |

**Cost.** A slow node can hold all 64 turns until it is passed over, after 5 s. No other bound was tried. Python bounds each read's parts, but not those of several threads together.

**Test.** `TestManyReadsOverASlowLinkEndOneAfterAnother`.
