# Every feature, timed and tried as a new user

## Method

Four local nodes and their client shared 12 cores, with files on tmpfs. The machine was busy with other work, at a load
average of 120 to 370, so differences under about 30% mean nothing. The input is a generated recording of 8-bit complex
samples in two polarisations of a 50 MHz band, at two prime lengths that nothing was tuned on: 300,007 (1.1 MiB) and
50,000,017 (191 MiB, and 761 MiB as a result). Figures are seconds from the call to its return: medians of three, or one
run where marked *. SQL is through psycopg. The command's figures include about 0.045 s to start it.

## After the fixes

| | Small: command | SQL | Python | Large: command | SQL | Python |
|---|---|---|---|---|---|---|
| ingest | 0.13 | | 0.06 | 0.46 | | 0.58 |
| info | 0.06 | 0.006 | 0.004 | 0.04 | 0.005 | 0.004 |
| check | 0.07 | | 0.01 | 0.12 | | 0.05 |
| dedisperse | 0.15 | 0.07 | 0.13 | 1.04 | 0.87 | 1.09 |
| the same, by transposes | 0.15 | 0.07 | 0.08 | 1.33 | 1.30 | 1.30 |
| `--edges wrap` * | 0.33 | 0.14 | 0.17 | 9.3 | 4.4 | 4.1 |
| fft * | 0.19 | 0.08 | 0.11 | 2.5 | 2.5 | 2.5 |
| filterbank, 256 channels | 0.12 | 0.06 | 0.06 | 0.61 | 0.47 | 0.42 |
| four DMs to filterbanks * | 0.17 | 0.06 | 0.06 | 0.97 | 0.99 | 0.94 |
| profile | 0.10 | 0.05 | 0.05 | 0.43 | 0.43 | 0.45 |
| all of the input, decoded | 0.08 | | 0.01 | 1.00 | | 0.58 |
| all of a result of blocks | 0.07 | | 0.01 | 1.12 | | 0.96 |
| all of a result in stripes | 0.07 | | 0.01 | 1.23 | | 0.72 |
| 50,000 samples of that | 0.06 | 0.47 | 0.006 | 0.06 | 0.40 | 0.006 |
| every 200th sample of it * | | | 0.01 | | | 0.12 |
| `power()` of it | | 0.01 | | | 0.09 | |
| `stats()` of it | | 0.01 | | | 0.12 | |
| export of a filterbank to `.fil` * | 0.06 | | | 0.37 | | |
| plot of the pulse * | 0.40 | | | 0.98 | | |
| plot of the spectrum * | 0.20 | | | 2.0 | | |
| verify * | 0.23 | | | 5.8 | | |
| redistribute * | 0.10 | | | 0.16 | | |

The 9.3 s was the first job to need that much memory since the nodes started; the same command later took 4.0 s.
`filter` and `ifft` were checked, but not timed.

## Gaps that were closed

| Gap | Cause | Before | After |
|---|---|---|---|
| PNG of a small signal's spectrum | filling one long path is quadratic; it is now drawn in pieces | 2.3 s | 0.18 s |
| `chirpdb sql`, a million rows | a system call for each cell, and JSON built but not printed | 12.2 s | 5.4 s |
| every 200th sample of stripes | `Box.Overlap` walked each wanted sample once for each stripe | 0.49 s | 0.12 to 0.18 s |
| `wrap` at a prime length, CPU a sample | Bluestein's chirps were scalar | 150, 159 ns | 105, 112 ns |
| export of stripes to a disk | nothing was written back until the final sync | 0.82 to 0.92 s | 0.71 to 0.78 s |

The prime figures are from `BenchmarkStages/prime`, old and new run side by side. The scalar products were only a third
of the time: the rest is six transforms of twice the length. At 50,000,017 the error is 7.3e-7 for `wrap`, and 4.4e-7 for `fft`.

Export of stripes was thought to be held up by reading them. It is held up by the file: `dd` of the same bytes took 0.83
and 0.91 s on tmpfs, and 0.52 and 1.37 s on the disk. Writing one at a time halved the export's system time on tmpfs, and did
not make it sooner.

Python now places a thinned stripe with strided copies instead of index arrays. A step of 2 went from 0.82 to 0.53 s, but a
contiguous result, which that code does not touch, went from 0.69 to 0.54 s in the same runs. The gain is not proven.

## What was tried

Fourteen recordings went through twelve jobs each: real-sampled, 2, 4 and 16 bits, lower sideband, 1,024 channels, a
missing file, all zeros, one and three samples, and four real telescopes' files. The jobs had negative and zero DMs, every edge
and output, and results as inputs. All 151 results passed `verify`. Their `.npy` exports equalled Python's slices, and DADA
exports came back the same. The other 17 jobs were refused with a true reason. This was run before the fixes, and again
after. About 150 mistakes were then typed by hand, and these were at fault:

- **`ingest *.dada` took the first file for the name, and stored the rest without a word.** It is now refused.
- Python stored NaN, and voltages with three polarisations, which the command refuses.
- Python sent `keep="7d"`, `channels=16.0` and an array as a response to the node, whose JSON decoder answered. It took a polyco's
  path for its text, and had no `width`.
- A failed export or plot named its hidden temporary file, and no remedy. Ctrl-C printed "context canceled".
- A missing argument printed "accepts 1 arg(s), received 0", with no usage.
- psql's `\d` and SQLAlchemy's connect failed. Eight small tables of `pg_catalog` and `SAVEPOINT` were enough. SQLAlchemy 2.1
  was tried by hand; the tests send queries like its own through psycopg.

## Left

- SQL returns 250,000 rows a second, so a range of samples is 70 times slower than in Python.
- A prime length takes three times as long as a smooth one. Two of its six transforms are of a kernel that could be shared.
  The planner predicted 13 s for that 4 s job, and 6.6 s for the 2.4 s `fft`.
- A step of up to 128 samples fetches them all, so it takes as long as the whole signal.
- Waterfalls and spectra of large signals take 1.5 to 2.4 s. They transform in scalar float64.
- A period given in milliseconds by mistake folds a fraction of a turn, and nothing says so.
- Errors in SQL and Python name options as the command spells them (`--dm`).
- `\dt` is empty, since signals are rows. `\d+`, `\l`, `\du` and SQLAlchemy's reflection of columns fail.
- A full disk was stood in for by a limit on file size, and an unwritable directory by one that takes no files.
