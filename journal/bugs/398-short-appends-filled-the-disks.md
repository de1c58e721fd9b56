# Unasked seals of short appends filled the disks

- **Found by** a model tester who wrote none of the code (bug 398). Scans of 1 MiB took over three times their size, and ingests were refused where two copies would have fitted.
- **Cause.** The check for room assumed m/k of the bytes, though a stripe of one piece has m whole pieces of parity. Each seal fitted half of what was left.
- **Fix.** `rewrite/room.go` counts the real parity, and that of other seals under way. The catalog keeps an account of what stripes take beyond two copies, and unasked seals stop when that is a sixteenth of the free space. A limit of half-full disks was rejected: by arithmetic it still loses a fifth of the room, and it would never seal a small recording on a cluster that large ones have half filled.
- **Cost.** Beyond that share, short recordings keep two copies, and status counts them. A sealed short append is still as large as before. Its one piece can't survive m losses in under m+1 times its size unless stripes span versions or parts of rows, and either is a new format.
- **Tests.** `TestUnaskedSealsOfShortRecordingsTakeOnlyTheirShareOfTheRoom`.
