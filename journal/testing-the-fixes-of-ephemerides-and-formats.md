# Testing the fixes of ephemerides and formats

A model tester that wrote none of the fixes of bugs 325, 331, 332 and 335 tried to break them, beside f4416be1.

## Torn VDIF frames

Frames of 544 bytes, one or two threads, in order or not, with 0, 8 or 42 bytes before each. The table has the share of files of which a wrong sample was read.

| Damage | f4416be1 | With 325's fix | Now |
|---|---|---|---|
| Any run of bytes lost | 2 to 5% | 2 to 5% | 0 of 1,200 |
| A run that leaves 1 to 64 bytes over | 18 to 31% | 20 to 31% | 0 of 1,200 |
| A hole of zeros over a frame's end and the next header | 83 to 100% | 100% | 0 of 1,200 |

So the fault was old. A next frame that looked next in time vouched for the one before. That is no proof among frames in disorder, nor two frames on with two threads, nor at the start of a second.
Those seconds have few frames, so a real file's share is far smaller. Strange bytes now pass only if they have the zeros of a header's counters and the samples don't,
or if the input keeps an order and the next frame is exactly the next in it. The first rule also keeps the frame before a block's header that is like nothing seen so far, which 40% of files in disorder lost.

- **Cost.** In a file in disorder, junk that looks like samples always costs the frame before it, where it did so 44 to 62% of the time. The bytes are the same as a tear's, and a gap is the safer reading.
- **Speed.** On a busy machine, three runs each read clean 2-bit frames at 1,346 to 1,608 MB/s with f4416be1, and 1,295 to 1,674 now. With 16 channels it was 520 to 565, and 425 to 520.
- **Still unseen.** A tear that leaves exactly the usual spacing, or bytes changed or added inside a frame whose neighbours are in place. VDIF has no checksum.

## Ephemerides

The inputs were 359 versions of par files from the public repositories of PINT, tempo2, enterprise, PRESTO and others, and psrcat's own `-e` and `-e2` for the 2,872 pulsars of its catalogue 1.64. None gave a wrong phase that was seen. These refusals were needless:

| Found | Fix |
|---|---|
| Of 12 scans centred on the edge of a `DMX` range in NANOGrav's files, which f4416be1 folded, 10 were refused. A range ends at an arrival, which is the middle of a scan, so this is the ordinary case. The advice to fold each side failed within the predictor's margins. | The scan gets the value of the range that covers most of it. All 12 fold. The first attempt is always passed over, since a range of 2 s slipped between the points of tempo2's grid. |
| Some versions of tempo2 write `NE_SW` twice, once with three decimals. That was a contradiction, for `remake` too. | The one with more digits stands. |
| psrcat gives 23 pulsars, such as J1012+5307, a proper motion in the other frame than the position. So that is no slip. | The motion is turned. With `--predictor` the error gives the new lines. |
| Every `-e2` file has `PMERR_PA`, and a binary's has `FB0` beside `PB`. f4416be1 refused these too. | They are comments. Of the `-e2` files 2,311 are understood, and of the `-e` files 2,660. |

Of 60 real files, the same 53 fold as with f4416be1, and their phases agree to 7e-4 of a turn from 1,100 to 1,900 MHz. Eight profiles that f4416be1 stored, by as many spellings, verify and are remade the same.
SQL and Python take and refuse the same files beside a predictor. No phase was compared with TEMPO's or PINT's.

- **Wrong guess.** 69 pulsars have no `PEPOCH`, and seemed newly refused. tempo2 itself refuses them.
- **Left refused, with the cause.** A binary with no `DM`, and `EPS1` with no `EPS2`, which f4416be1 folded. psrcat's J0437-4715, whose `M2` and `KIN` give `T2` no Shapiro delay without `SINI KIN`. An `-e2` orbit in `ELL1` or `BTX` with both `PBDOT` and `FB1`.

## An unknown position

No format has a better way than 0, 0 and a note. DSPSR's source takes a DADA header with no `RA` for 0, 0, and PRESTO's takes an impossible `src_raj` for 0. An `.inf` must have the lines. So leaving it out would change nothing for readers.
