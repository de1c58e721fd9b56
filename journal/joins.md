# Joins and amendments

## The problem

A wide band comes from several recorders: 26 at Parkes. Ingest refuses a second band, so users concatenated arrays in a client and stored every sample again.
A wrong frequency or start cost a second ingest too.

## Options

| Design | For | Against |
|---|---|---|
| A manifest that lists the members' pieces, as an append lists its base's | Readers don't change. An amendment could be appended to | Every move, seal and repair of a member would have to rewrite other versions, and other users' too. Sharing between the versions of one name has already bred many bugs. Not built |
| A view in the job's recipe, like `--band` | Small | Exports, plots, SQL and Python would each need it again. Not built |
| **A record that names versions, opened in `storage/read`** | Every reader goes through a snapshot, so all get it at once. `storage/maintain` has no line about joins | Opening one reads a record for each member. An amendment can't be appended to |

A join still writes a top page, with no pieces, so the trash, holdings and lost+found treat it as any recording.
Joins nest and are not flattened: otherwise a join of somebody's amendment would name the version under it, which its owner may well have dropped.

**What keeps a member.** A pin was the first thought, since it exists. But a version that is purged and only pinned is not kept in repair. So a member that its owner's join needs stays in the trash,
and its purge is refused. A join counts itself in each member's head, which every drop reads anyway, so a name that was never joined costs no further call.

**Mixed sidebands.** The conjugate of an 8-bit −128 does not fit. Clipping it would be a wrong answer. Swapping I and Q is exact, but turns the voltages by 90°, so no user's concatenation would match.
Such a join is therefore read as floats.

**Holes.** Transposes and SQL's scans need boxes that cover the signal. A join lists its holes as pieces of no size, beside the piece before them.

## Checks

`python/tests/test_join.py` joins 26 bands with one missing, one late and one lower sideband, and compares every sample with NumPy's concatenation. Five kinds of job and a search
pass `verify` on it, and on an even join they equal the jobs on the whole array. An amendment equals a second ingest with the same options.
