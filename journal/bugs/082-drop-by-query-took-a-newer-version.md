# A DROP by query deleted a version committed after the query

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A job committed version 2 of a name while the statement went through its 480 rows, and the commit deleted it.
- **Cause.** Each name's last version was looked up when the loop came to it, and not when the query ran.
- **Fix.** The query and the look-ups read at the statement's one revision.
- **Cost.** None.
- **Test.** `TestSQL/drops_what_it_saw`.
