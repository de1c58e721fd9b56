# Testing the features of 0.5.0

A model that wrote none of them tried extracts, expiry, `--if-stale`, dumps, `profile()`, taps and echoes, as an astronomer and as an administrator.
It took its commands from the manual and the help, and read the code for suspects. It used local clusters of 3, 5 and 8 nodes on two cores, with simulated data.
It lost no stored sample, and found no leak.

## Finds

| Find | Outcome |
|---|---|
| After edits to an ephemeris, `export --label` wrote 8 archives for 4 scans, which would repeat arrival times. | A result records `if_stale`, and the export leaves out what such a result replaced. Exporting only the latest version would have lost cut-outs that share a name, and changed older programs. |
| An extract has its source's header, so a crontab's line folded every extract, even one of 0.1 ms. | The command's conditions take recordings or, with `--extracts`, extracts. Leaving out only those whose source is found too would fold them all once that expires. `--kind recording` still finds both, since a dump must. |
| After newer taps were dropped, `--if-stale` called the first result current, though the name's latest had the dropped taps. | The rule for a dropped amendment now covers both inputs. |
| `last_used` cost a read of the catalog for each row. | It is read by the page. 463 versions took 0.26 to 0.35 s, and take 0.05 to 0.07 s. |
| `extract --into` refused `{}`, and `info` printed "the embargo on 's". | Fixed. |
| Loading a folder of dumps in order gives each name its oldest version, and refuses the rest. | Load each name's newest dump. |

These remain:

- If an option is changed and changed back, the first result is current but is not the latest. Otherwise two lines that share a name would [displace each other](staying-current.md) at every run.
- Amending an extract's start by an hour moves its `recording_time` by an hour. Its recording's start is public, so moving that too could show where the extract lies.
- A rebuilt cluster that dumps to the old folder rewrites the private dumps with the embargoes that they have there.
- Python's lists and SQL's `signals` include extracts among recordings. Python's `taps` takes no array, and `ALTER SIGNAL` takes no query.

## What held

| Feature | Tried | Answer |
|---|---|---|
| Extract | 8 codings and shapes of 2 to 32 bits, each with 7 stretches over gaps and appends; sealed with no spare; extracts of extracts; dump and load | the source's samples exactly |
| | `--dm` on real, complex, lower-sideband and 2-bit data, at three references | a job on it is within 4e-7 of one on the recording |
| | three 2-bit bursts | fluences of 0.59, 2.96 and 23.51, as in the recording |
| | the copying node killed, and then another; a live pipe | nothing, and then the same checksum; the file's samples |
| Privacy | an outsider's listings, views, events and errors; a source that is purged, made private later or replaced; the trash, exports, dumps, lost+found; private taps | denied, with the start withheld |
| Expiry | appends, amendments, a join and its members, the base of an open append, `undrop`, a restore with loss, bad durations | as the manual says |
| `--if-stale` | 14 sets of options; seals, moves, the trash, loads, remakes; a cancelled job; edits to comments, RM and DM; 10 odd `SOURCE`s | ran only what was stale, but for the finds above |
| Taps | 1 to 70,001, with three kinds of edges, on 9 inputs; 2-bit, gapped and extreme taps | within 2e-6 of float64, or refused with the cause |
| Echoes | noise with two gaps, and echoes at 3,000 samples | 1.002 of the true level |
| Lengths with large factors | 4, of 3 to 6 million samples | within 5e-7 of float64, at 23 to 25 bytes a sample |
| `profile()` | 4 folds of S/N 3 to 14 | within 8% of `psrstat`'s `snr=pdmp` |

## Seconds

These are the range of two or three runs, on 8 nodes that shared two cores with the client. The recordings were 8-bit and sealed.

| | 1 MiB | 256 MiB |
|---|---|---|
| Extract a quarter, by the command | 0.05 to 0.09 | 0.23 to 0.36 |
| in SQL | 0.05 to 0.07 | 0.28 to 0.52 |
| in Python | 0.02 to 0.03 | 0.29 to 0.45 |
| Fold at DM 10 | 0.08 to 0.11 | 1.7 to 2.1 |
| with 4,096 taps | 0.10 | 3.2 to 4.1 |
| with 2^20 taps | 0.21 to 0.27 | 8.7 to 9.6 |
| found current | 0.04 to 0.05 | 0.03 to 0.05 |
| A dump, written once; found current | 0.15; 0.03 | 1.0; 0.03 |
| `set --keep` | 0.04 to 0.08 | 0.03 to 0.05 |

One `EXTRACT` of 100 stretches took 3 s. So did its repeat, which made nothing.

## Not covered

Real telescopes' data, VDIF and GUPPI, inputs over 256 MiB, separate machines, wrong clocks, full disks, quotas, lost rows, and a crash during an expiry or a dump.
The spool had only one trial: a pipe that ended while the whole cluster was stopped, and was stored whole.
