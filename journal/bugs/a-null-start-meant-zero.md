# A NULL start meant sample 0

- **Found by.** A model tester, as a lead.
- **How it showed.** `samples(x, (SELECT ...), 10)` gave the first ten samples if the subquery found nothing. So did `stats`, `power` and `gaps`.
- **Cause.** An argument that was left out was passed as NULL, so the two could not be told apart.
- **Fix.** An argument may have a default, and a NULL for it then gives no rows, as in a strict function of PostgreSQL. This replaces the special case for the step of `generate_series`. A NULL `count` still means no limit, as in `LIMIT`.
- **Cost.** A query that wrote NULL for the start needs 0, or `count =>`.
- **Test.** `TestSQL/gaps`.
