# SELECT: translate PostgreSQL for SQLite, rather than patch SQLite

## The problem

SELECT runs on SQLite, but clients believe that they talk to PostgreSQL. SQLite silently answers many queries differently:
`1/0` and NaN become NULL, overflow becomes a float, LIKE ignores case, NULLs sort first, `"x"` may be a string, `'12abc'`
casts to 12, a bare column in GROUP BY takes any row's value, and a subquery that stands for a value takes the first of
many rows. Its expressions also have no static types, which the protocol needs before the first row.

## Options

- **Pass the text through, and override functions.** Not built. It mends LIKE, but SQLite has no hook for `/` or `+`, and
  types would have to be guessed from the first row.
- **Rewrite tokens.** Not built. Turning `a / b` into a call needs the operands' extents and types, which is a parser.
- **Parse and type by PostgreSQL's rules, and write a new query** (chosen). SQLite keeps planning, joins, grouping, sorting
  and windows. It never sees a user's text, so whatever the translator does not know is an error, and no authorizer is
  needed to keep queries from files. The price is a subset of the language, about 3,900 lines with the types and functions, and a Go call for each
  arithmetic operator.

There is no syntax tree. One pass parses, types and writes, reading FROM before the select list. GROUP BY is checked by
comparing the written text of expressions.

Two representations did most of the work:

- **NaN is the text `'NaN'`.** SQLite puts text above all numbers and equal to itself, which is PostgreSQL's order for NaN.
  Comparisons, ORDER BY, GROUP BY, `min` and `max` needed no code.
- **`numeric` is text with a collation.** Using floats was tempting, but every literal with a point, `sum(bigint)` and
  `avg(integer)` are numeric in PostgreSQL, and `round(2.5)` differs between the two.

Each statement gets a new engine with a cap of 256 MiB, so an idle node holds none and running out of memory cannot spoil a
session. A node's anonymous memory was 7.8 to 9.7 MB before its first query and 0.2 to 0.6 MB more after it.

## Compared with PostgreSQL 15.18

`go test ./internal/server/sql/query -postgres URL` records a real server's answers to the queries in `testdata/answers.txt`, which
the ordinary test replays, and compares 30,000 seeded random queries: column names, types and text.

| | First run | After the fixes |
|---|---|---|
| The same answer | 22,251 | 23,700 |
| Both fail | 5,479 | 5,478 |
| Only we fail | 2,196 | 796 |
| Only PostgreSQL fails | 25 | 26 |
| Different answers | 49 | 0 |

The differences that were read were of two kinds: which of `1.0` and `1.00` is kept by `min`, `max` and `least`, and the name
of a CASE's column. The first run also refused `ORDER BY` a cast constant. Of the 796, 699 are invalid-input errors; those
looked at were casts of NaN or infinity to numeric, which we refuse. Nearly all the rest are an operand that one engine
evaluates and the other skips. The random grammar has no times, intervals, regular expressions or transcendental functions
but `sqrt`; only the listed queries cover those.

## What went wrong

- Every text value at first carried `COLLATE BINARY`, to stop the numeric collation leaking through casts. That kept SQLite
  from turning `name = 'a' OR name = 'b'` into lookups, so it scanned the catalog. Only computed text has it now.
- Looking into that showed that a view's row ID was its position in one lookup. SQLite uses row IDs to merge the branches of
  an OR and to match a RIGHT JOIN, so rows could have been lost. IDs now follow the keys.
- SQLite's limit of 1,000 on an expression's depth is more than this build's stack holds: `1 + 1.0 + ...` with 450 terms
  trapped. A limit of 300 did not help, since flattening subqueries builds deeper trees afterwards. The trap itself is now
  reported as "too complex".

## Speed

The machine was shared, with a load average above 100 on 32 cores.

| On a catalog of a million versions (`BenchmarkMillionVersions`, in one process, without the wire) | |
|---|---|
| `signals WHERE name = ...`, of 10 versions or of 500,000 | 1.7 ms, 1.5 ms |
| `versions WHERE name = ...` (10 rows) | 1.4 ms |
| `versions WHERE name = ... AND version = ...`, among 500,000 | 1.2 ms |
| `signals WHERE name LIKE 'prefix%'` (10 names) | 2.2 ms |
| All of `versions` | 11.6 s |

Through psycopg, from a node with one core: `SELECT 1` took 1.4 ms, a million rows of `samples()` 2.8 s, and `sum(re*re)` over
them 1.1 s. That is why reductions belong on the segments.

## Transactions

psycopg sends BEGIN unasked, so refusing jobs in a block, as PostgreSQL refuses CREATE DATABASE, would break every default
connection. A job only adds a version, so it commits by itself. A drop that survived ROLLBACK would lose data, so it waits for
COMMIT, and statements that would see it undone in the meantime are refused.

The first version deferred a drop only after BEGIN, and then dropped every version. So `DROP SIGNAL a; DROP SIGNAL typo`, sent as
one query, lost `a` where PostgreSQL would keep it, and a COMMIT could take a version made after the statement. Every drop now waits
for the end of its transaction, and names the last version that it means.

## A VALUES list that turned to NULL

On the left of a RIGHT or FULL JOIN in a correlated subquery, a text VALUES list read as NULL from the second outer row on.
Thirteen forms of it would not reproduce the fault, and we blamed the table on the right. The cause was in the test: all
thirteen shared a WITH clause. We infer that SQLite reads a list of several rows as a coroutine unless the statement has a
WITH. Each list now gets a WITH of its own, which mends the answers and refuses nothing. A test pins this, since it
rests on the engine's internals.

## Open results

A result that is fetched in parts keeps its turn, so a session's fifth waited for its own four. One turn for each session
would let its 16 portals take 16 times the memory. Refusing whenever no turn is free would fail a cursor's loop just because the
node is busy. So sessions with an open result draw on eight further turns, then on free ordinary ones, and are refused rather than made to wait.
That doubles the most memory that a node's SELECTs can take.
