# Reading and writing astronomers' files

All figures are from one shared 32-core AMD EPYC machine, with files and segments on tmpfs. Its load average is given,
since it moved results by up to a factor of two. Most are single runs.

## One way to rearrange samples

Every layout met (plain DADA, CASPSR, MeerKAT heaps, UWB, a GUPPI channel, a VDIF thread, a NumPy array) is runs of
samples from some streams in turn. So there is one `weave` (groups, members, run length, and a recoding of 64-bit words)
and one `transpose`, which exports use too. Codes are brought to one bit order on the way, so that storage knows only a
width and a table of levels.

The first version moved one item at a time ("Read GUPPI RAW and VDIF; export SIGPROC and PRESTO files"). Its successor
splits two streams 64 bits at a time, and turns large matrices through a 64 x 64 tile ("Rearrange and decode samples a word
or a tile at a time"). `BenchmarkRead`, one goroutine, GB/s of file, load 2:

| File | One at a time | Words and tiles |
|---|---|---|
| DADA 8-bit complex, 2 pol | 3.1 | 5.0 |
| DADA 8-bit, 1,024 channels | 1.0 | 2.6 |
| DADA 2-bit real | 0.17 | 1.7 |
| MeerKAT heaps | 5.3 | 6.0 |
| GUPPI 8-bit | 3.4 | 4.8 |
| GUPPI 2-bit | 0.35 | 2.1 |
| VDIF 2-bit, 1 channel a thread | 0.18 | 2.7 |
| VDIF 2-bit, 16 channels | 0.19 | 0.86 |
| VDIF 4-bit, 1,024 channels (CHIME) | 0.93 | 0.58 |

The tile made CHIME frames slower, which was not expected. The first guess was cache misses on the output rows, but writing
256 bytes of each row at a time instead of 64 gained nothing (0.44-0.52 against 0.50-0.57, load 40). Moving pairs of bytes
and then splitting the pairs gave 0.74-0.87 under the same load, and was kept. The last two rows are still under 1 GB/s on
one core. Files are read by many goroutines, so that shows only on a pipe.

`Coding.Decode` went from 0.21, 0.40, 0.84 and 1.6 GB/s of input (1, 2, 4 and 8 bits with levels) to 0.89, 1.07, 1.0 and
4.1, by a table of each byte's values.

Whole commands on 2 GiB, 4 nodes, load 13 to 24; GB/s, and the client's peak memory in MiB:

| File | ingest | from a pipe | export to DADA |
|---|---|---|---|
| DADA 8-bit | 2.9-3.0 (333) | 1.16 (108) | 1.4-1.8 (190) |
| DADA 2-bit | 3.2 (326) | | |
| MeerKAT | 2.4 (301) | | 1.9 (189) |
| GUPPI, 128 MiB blocks | 3.1-3.4 (333) | 0.91 (351) | 1.8-1.9 (194) |
| VDIF 2-bit | 2.0-2.4 (608) | 1.34 (193) | |
| VDIF 2-bit, 16 channels | 2.35 (608) | | |
| VDIF CHIME | 1.7 (594) | | |

`cp` of the same file ran at 1.8-2.1, and `cat | cat` at 2.15. An export of 224 MiB took the same 189 MiB of memory. An
ingest of that size took 120 MiB, having too few batches to fill its window.

## Exporting a result that is stored in stripes

Those exports were of ingested signals, in 8 boxes of 16 MiB at a time. A result of the transposes turned out far slower: its 512
rows each run the whole length, so every request takes a sliver from each, and the client cut a box into 8 requests by time. Seconds
to export 2 GiB, two to four runs each, load 60 to 85:

| Boxes held | Stripes | Contiguous rows |
|---|---|---|
| 8 of 16 MiB | 9.4-16.1 | 1.4-4.9 |
| 4 of 64 MiB (kept) | 2.6-3.6 | 1.7-1.9 |
| 3 of 128 MiB | 2.1-2.7 | 1.7-2.1 |

The largest boxes would hold 384 MiB and leave small exports on one or two cores. A trial client that cut each 64 MiB box along
the stripes, not by time, took 1.9-2.0 s against 3.4-3.6, and wrote the same file.

## Pipes

A pipe is read by offset like a file, and keeps what has not been released, so no format has a second reader. At first it
kept one growing slice: 0.69, 0.53 and 0.80 GB/s for DADA, GUPPI and VDIF, and 966 MiB for GUPPI. Pooled 1 MiB pages and a
1 MiB kernel pipe, changed together and measured under a lighter load, gave the table above. A GUPPI block must arrive whole
before any of it is used, and nothing reads ahead meanwhile; that is probably why it is slowest.

## VDIF: index by the chunk

Frames can be anywhere, so the position of a time cannot be computed. An entry for each frame would take tens of MB for each
16 GiB. A search by position would turn any frame outside its window into a gap. Instead, opening scans the file and keeps the
earliest and latest time in each MiB, and a batch reads the chunks that overlap it. That is exact, and costs a second pass: from a
cold disk larger than memory it will halve the speed. The alternatives were not built.

One real file has four of its eight threads stamped 166 days early. Placing frames by time alone would make it nearly all gap.
Frames with the same number that lie close together vote on each thread's clock error.

## GUPPI: which copy of the overlap

The first reader kept each block's leading samples, and then the last overlap. On the Arecibo sample its power was 12,347,213,
where baseband gives 12,300,887. That file was cut by hand and its overlaps are not true repeats; summing the candidates in NumPy
showed that baseband takes shared samples from the earlier block. On a whole recording the two are the same, so we follow
baseband. The price of keeping the last overlap is that files of one series cannot be appended one by one.

## Checks against other tools

- Every real recording among the samples gives baseband's shape, start, first values and power, or an error with the cause.
- blimpy read filterbanks of the synthetic pulse in both sidebands. It put the peak at input sample 29,998 (true: 30,000, in
  16-sample steps), and before dedispersion the high channels first in time.
- baseband 2.0.0 could not open our DADA: it reads header lines until a comment "end of header". With that line added, it gave the
  same samples and start time as for the original file.
- PSRCHIVE 2025.08.21 reads none of our exports, which are not folded archives, so profiles went to it through `.npy` and its Python
  module. The pulsar was generated: 1.56 ms, DM 71.02, 16 channels over 64 MHz, a sweep of 8.3 turns, 2,048 bins, both sidebands.
  Folded with `--reference channel` and aligned by PSRCHIVE, it matched `--reference band` to 7e-6 turn, and to 0.08 bin in each channel.
- With a polyco that tempo2 2025.02.1 wrote for 1400 MHz, the band's centre, our pulse was at phase 0.46753 and PSRCHIVE predicted 0.46757.
  With one for 1300 MHz we got 0.46704 and PSRCHIVE 0.46671. Our 0.8 µs is about the Doppler factor, 2.75e-5, times the 24 ms between the
  two frequencies. The manual now says to make the polyco at the reference frequency.
- DSPSR and PRESTO could not be had, from conda-forge either, so DSPSR has not been timed beside us. Their files follow their documented needs, and have not been run through them. CASPSR,
  UWB, and DADA and GUPPI under 8 bits have been tested only on files built from descriptions.
- Of 34 re-savings of two DADA headers, 31 read the same. Two were emptied and one had a NUL in its text; those were refused.
- Two minutes of fuzzing, about a million inputs, for each of DADA, GUPPI and VDIF, and 250,000 inputs for NumPy, found no fault.

## Leap seconds

`signal.Time` added seconds to a Unix time, so everything past a leap second was a second late. Two cures were weighed.
Storing elapsed time would have changed the meaning of the public field `Unix`, and of every literal that sets it. Instead the
label stays, a flag marks 23:59:60, and only `AddPicos`, `Sub` and `FromMJD` go through elapsed time. Every caller used those, so
trims, appends, exports and folds were mended with no edit of their own. A fold across the leap second of 2016 went from 37% of the
power in the right bin to 100%.

An MJD's fraction has two meanings on such a day: pulsar software divides by 86400 s and Astropy by 86401. A `.dada` export writes
Astropy's, since the baseband package is what reads that key. `.fil` and `.inf` take the other, which has no name for the leap second.

## Believing the data before the header

- **VDIF after damage.** Frames were taken at multiples of their length, so 40 lost bytes lost the rest of the file. A chunk is now a
  range of bytes with a margin of two frames, and a frame counts only if the next header is where it should be. Chunks still
  need nothing from each other, so they are scanned in parallel. The hard case is a next header that comes late: were bytes added,
  or was a header lost with this frame's end? The first rule, that the two frames be adjacent in time, failed 5 of 120 seeded trials,
  because any frame looks adjacent to frame 0 of the next second. That step is now believed only for up to 64 added bytes.
- **GUPPI's rise in `PKTIDX`.** The least step alone would close real gaps when only two blocks remain; `PKTSIZE` alone made a 2-bit
  file two thirds gaps. The header stands if one step bears it out. Otherwise `NPKT` and 8-bit packets are tried, and then the least
  step, if `PKTSIZE` does not divide it. If it does, losing every other block cannot be told from a wrong `PKTSIZE`. Equal steps were at
  first believed, with a note, which closed real gaps; and one lost block in a cut-down file sent it back to `PKTSIZE`. Both are now refused.
- **GUPPI after damage.** The first search was for `BLOCSIZE`, walking back to the header's first card. By reading, a damaged first
  card would then shift the `DIRECTIO` padding, and the block with it. The search is now for the first card's own key.
- **DADA joined by `cat`.** A file is split where `FILE_SIZE` says. One whose length is not `FILE_SIZE` was at first searched piece by
  piece as it was read, to save reading it twice, but a hit could then only refuse it, with part already stored. It is now searched
  when it is opened, and split at each header, as a pipe is. Only such files pay for the second reading.
- **A second DADA header that begins otherwise.** That search was for the first header's opening bytes. Where `FILE_SIZE` was absent or
  wrong, a header with its keys in another order was read as samples, and shifted all that followed. The search is now also for `HDR_SIZE`,
  by which a DADA header gives its own length, and which random bytes spell once in 2^64 places. A key shows that a header is there but
  not where it starts, so the file is refused, and not split at a guess. A header with neither that key nor the same opening is still missed.
- **Polycos from tempo2 itself** showed that a site's name of five letters (`meerkat`, `chime`, `lofar`) touches the spin frequency, so
  they were refused. They also confirm the Doppler factor: at DM 100 and -0.977e-4, polycos for 700 and 1400 MHz differ by 63.523345
  turns of a 100 Hz pulsar, 1.000196 times the plain delay, which is 1/(1 + Doppler) in the site's time and again in its spin frequency.
- **A counted VDIF rate** that falls short of `--bw`'s gives way to it, but only by under half: a far lower count more likely means a
  wrong `--bw`, which a note and `dedisperse` report.

## Plots

A panel fetches a bounded number of samples. With 128 long pieces, half of a generated pulsar gave a spectrum with steps of
0.3 dB that were not there: the pieces caught the sweep at some frequencies more than others. Spectra now use 1,024 pieces, and
captions give the share used. A colour scale ending at the 99.8th percentile hid a pulse one bin in 1,024 wide, so it now
also reaches the lower quartile of the rows' peaks.
