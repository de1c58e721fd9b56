# The check before 0.3.0

A reader who had written none of the code upgraded a cluster, installed the release, ran both manuals, and read the clients and the SQL server.
All of it ran on one busy machine, with local clusters.

## Upgrading

A 0.2.0 cluster of four nodes held 18 versions: recordings placed in three ways, appends with the middle version dropped, a killed pipe, a file
killed half way, voltages by both methods, a spectrum and its inverse, filterbanks and profiles with and without finer channels, and a result whose
input was gone. It had three users and a removed one. It was backed up, stopped, and started with the new binary, which took 1.1 s.

| Checked | Outcome |
|---|---|
| Each version's rows and checksum, and a hash of its exported samples; the list of jobs | the same |
| `verify` | 8 results pass. It refuses the 2 with finer channels, as the changelog says, and the one without an input |
| The half-sent file, ingested again; a further append | the same bytes as a whole ingest |
| An old key, an old SQL string, the removed user | the old job; works; refused |
| The 0.2.0 command against the new nodes | lists, ingests, runs jobs, exports and drops |
| The 0.2.0 node on the converted cluster | does not serve, and harms nothing |
| Three jobs left running, on a second cluster | two finish and pass `verify`; the one with finer channels fails and says why |

0.2.0's tutorial and its Python, SQL, Go and HTTP examples then ran on both builds, and the outputs were compared. Beyond the names, ports and
segment numbers that they assume, none needed a change. These differences had no upgrade step, and now do:

- The same file gets another checksum (124 rows became 32), because a checksum covers the rows' boxes and batches are larger.
- The new Python package gets `Exists` for an array that the old one ingested *to the end*. The changelog had spoken only of interrupted ingests.
  The old fingerprint hashed the whole description, and the new one only the shape, start and gaps.
- `user list` has another column, `info` another line, and a profile's `.npy` a file of weights beside it.

## Installing

A clone with nothing beside it ran `make dist` and `make install`. With the clone moved away, each binary ran the README's job, and the Python example ran
from the wheel, the source archive and a `git+file:` URL. All results passed `verify`. The arm64 archive was built, and not run.

## Flaws

| Found | Cause | Now |
|---|---|---|
| `set raw --project "$P"` with `P` unset made a private signal public. `ingest` stored one in public | empty meant none | refused, in every client; only `none` publishes |
| `list --label ""`, or `--source ""` beside another condition, matched everything | empty meant no condition | refused by the command and Python |
| `db.ingest(name, 2 * x, like=private)` was public, and so were private samples appended to a public signal | only a fetched array passed on its project, and not in an append | `like` passes it on, and the append is refused |
| A copy of a result of two projects was open to the members of one | it took only the longest embargo | refused until a project is given |
| A predictor that missed by 0.018 turns was accepted if the ephemeris gave `P0` | each client found the spin with a pattern for `F0` | one parser, and the node tells Python |
| `public_from` took no `datetime64` or astropy `Time`; SQL took no `'NONE'` for a quota | second copies of the conversions | fixed; `ALTER USER` has a test |
| Two pages of the manual had a merge's conflict markers, and the glossary defined a row wrongly | nothing read them | a test checks markers and links |

Left as they are: an array computed in Python without `like`, or an exported file, is public when ingested, since nothing shows where it came from.
A profile of 0.2.0 counted its last sub-integration at full length: the upgrade now works the true one out from its input.
One machine listed under two names could hold both copies of a row. Its second node now refuses to start, by an abstract socket. Looking names up would miss a second address,
and a default rack would need a machine ID, which clones share, or a boot ID, which every start would have to publish.
A `duration` of 0 means to the end. Python's retries, polling of withdrawals and call of tempo2 repeat Go's, as a second client must.

The pruning of unread columns in SQL looked the likeliest place for a wrong answer. Twenty-five joins, set operations and subqueries over the views and scans
agreed with SQLite on whole copies of the same rows.

## Repeated code

A search for runs of four or more equal lines, without generated files, tests and imports, found little but flags and error checks.
Five copies of the wrapper for a SQL statement that commits by itself became one, and so did three of the read of the embargo log.

## What the README says of DSPSR

Its use of GPUs is in the abstract of van Straten and Bailes, arXiv:1008.3973. Its source (`demorest/dspsr`) has
`Signal/Pulsar/CyclicFoldEngineCUDA.cu`, and 39 directories under `Kernel/Formats`.
