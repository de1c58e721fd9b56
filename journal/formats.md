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

## How doubtful files are judged

A user meets these rules only as an error or a note, which names its own remedy.

### The sample rate

A header gives the sample rate twice: by its bandwidth, and by `TSAMP` or `TBIN` (or without those `BYTES_PER_SECOND`). Where one is a
rounding of the other, the exact one gives both rate and bandwidth. So `BW 0.195312` with `TSAMP 5.12` is 195312.5 Hz. A number is exact if the two agree to the last bit, if it has ten digits, if it is a bandwidth in whole or half MHz,
or if the digits given make chance an unlikely cause (under 2%) of its roundness. Otherwise the file is refused until `--bw` or `--sample-rate` settles it. Channels may be oversampled by `OS_FACTOR`, or by 32/27, 4/3, 8/7 or 32/25 if the interval has the digits to tell which.
A `--sample-rate` that does not fit the bandwidth is stored with a note, and `dedisperse` refuses it unless the channels are oversampled, by at most 1.9.
Complex samples at twice a channel's width are taken for real ones that were filtered, unless `OS_FACTOR` is `2/1`.

### PSRDADA

Real or complex samples of 2, 4, 8, 16 or 32 bits, one or two polarisations, and any number of channels. The header may
have any `HDR_SIZE`, comments, tabs, CRLF and `KEY=VALUE` lines. `FILE_SIZE` does not limit the data, but a last file that is
shorter gets a note. Files are joined by `OBS_OFFSET` (or the older `OFFSET`) and `OBS_OVERLAP`, even in mid-sample, and a missing file is a gap.
Files that were joined with `cat` are taken apart again; to find them, a file is read twice unless `FILE_SIZE` accounts for
its length. A header that begins otherwise than the first is found by its text, and refused.

The start is `UTC_START` plus `PICOSECONDS`, unless `UTC_START` has that fraction already. `MJD_START` is taken if `UTC_START` is its
rounding. If the three disagree otherwise, the file is refused until `--start` or `--header` settles it.

Refused until an option settles them: other instruments with layouts of their own (such as PuMa2, APSR, CPSR2, GMRT, LuMP, LowCBF
and MidCBF), other values of `ORDER`, no `ORDER` for several channels of two polarisations or for several streams in blocks (`RESOLUTION`), a `BYTES_PER_SECOND` that contradicts the other keys, a count of several antennas or beams (`NANT`, `NBEAM`, `NINPUTS`, `NSTATION` and the like) unless `BYTES_PER_SECOND` shows one, samples that look like
offset binary with no `ENCODING` or big-endian with no `ENDIAN`, complex data with `DSB 0`, and a structural key given twice with different
values. A separate `.hdr` file is not looked for: pad it to `HDR_SIZE` with `truncate`, and `cat` it and the data into a pipe.

A coding is judged from windows of 4 KiB, at least 256 of them spread over all of a long recording's files, or 16 in each batch of a pipe.
Constant stretches are passed over.

### GUPPI RAW

Integers of 2, 4, 8 or 16 bits, or with `DATATYPE FLOAT` floats of 16 or 32 (stored as 32), with `DIRECTIO`, `OVERLAP`, quoted
numbers, and `PKTFMT` `1SFA`, `SIMPLE` or `VDIF`. Blocks are placed by `PKTIDX`, counted from `PKTSTART`. Its rise per block is
`PIPERBLK`. Failing that it follows from `PKTSIZE`, unless `NPKT` or the steps between blocks show another, as in files cut down
to fewer bits or channels; a note then says so. If the steps, or the only one, share a factor that is a multiple of what `PKTSIZE`
implies, the file may have been cut down or have lost blocks regularly: it is refused until `--header PIPERBLK=N` says which.

Lost and cut-short blocks are gaps, but for the overlap that the block before holds. So is a first block that is cut short after its header. Repeated blocks, junk and a cut-off last block are left out. 64 zero bytes in a row are a
gap too, with `PKTFMT VDIF` (but for 4 bits), or in a block of 8 bits or more that lost packets (`NDROP`).
Without `PKTIDX`, files are joined in the order of their names, whatever their directories.

No card tells these apart. 4-bit codes must show one, by crowding round 0 or 8. 2-bit codes are `dspsr` if they are real, and
`breakthrough` if `PKTIDX` shows that they were cut down from 8 bits. Other files need `--layout`.

8 and 16 bits are two's complement, but real samples with `PKTFMT VDIF` are offset binary, and complex ones must show which they are.
Samples that look otherwise are refused until `--header ENCODING=OFFSETBINARY` or `TWOSCOMPLEMENT` says.

An `RA_STR` that is a plain number under 24 is in hours, unless the `RA` card, which is in degrees, is the same. A note says so if it is in doubt.

### VDIF

1, 2, 4, 8, 16 or 32 bits, real or complex, with legacy or full headers. Give `--freq` always; `--bw` unless the header is
EDV 3; and `--sample-rate` unless it is EDV 1 or 3, or the data cross a second. An extended header that has the rate of real
samples, where the standard has half of it, is read rightly if `--bw` bears that out. If `--bw` fits both rates, as two polarisations and as twice as many sub-bands, the frames' numbers
decide: one in the second half of a second by the standard's rate, or two changes of second. A pipe is read up to 1 GiB ahead for them. Without them, give `--npol` or `--sample-rate`.

Frames are placed by thread and time, so they may lie in any order and in any file. On a pipe a frame may be about 8 MiB
late, and every thread must appear in the first 8 MiB. Frames that are missing, invalid, cut short or filled with
`0x11223344` are gaps, as are the channels that an EDV 4 mask marks invalid. That holds for a whole thread or file, and at the start and
the end, unless the frames there have lost their times too. Junk and packet serial numbers are left out.

VDIF does not say what its threads are. With `--npol 1` they are adjoining sub-bands, in order of id, and with
`--npol 2` they are paired. The option may be left out if `--bw` shows one polarisation, or two that are just two threads or channels. If only the frames' numbers give the rate, one polarisation shows only over two changes of second.
With `--npol 2`, if their number is odd, or with `--layout channel-pol`, neighbouring channels are paired
instead. Threads that do not adjoin, or differ in sideband, bits or channels, need a signal each, chosen with `--threads`.
A thread whose station, sideband, width or tuning changes is refused, as are threads of several stations unless `--threads` names them.

A thread that has no frame with its id is a gap if `--bw` shows that it fills a hole among the ids, or if `--threads` names it. Otherwise a hole, a `--bw`
with room for more threads or that fits both with and without the hole, or a thread's worth of unnumbered invalid frames is refused.

If some threads' clocks are over 10 s from the first frame's throughout, `--start` must give the true time, and they are moved to agree. One frame that is over 10 s from both its
neighbours is left out, unless it lies between their times. A file's first or last frame is kept beside a pause of up to 10 minutes and 64 MiB. Two different frames for one thread and time are an error. Mark 5B payloads are refused.

### Pipes and exports

A pipe is read up to 1 GiB ahead of a gap, to count what follows it. An export follows a symbolic link, and appears only after any weights or `.inf` that go with it.
A DADA export of real samples that were filtered without a DM is centred on the channel's edge and twice as wide, and takes one channel only.
Only `--start` and `--samples` of a `.npy` can cut a profile's sub-integration, and an array that begins in mid-turn can't be ingested again.
A `.fil` of four products has SIGPROC's key `period`, set to 0, so that PRESTO stops and does not misread it.
An archive's epoch lies within a block of the predictions, and never in a leap second. With `--reference channel` it is at the whole band's centre.
Its polyco is moved to the epochs' frequency, and a predictor's `FREQ_RANGE` is centred on that.
