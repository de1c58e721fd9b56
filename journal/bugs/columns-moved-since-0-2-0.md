# Columns of SQL's views moved after 0.2.0

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 13 columns of `versions`, `jobs`, `queue` and `nodes` are at other places than in 0.2.0, though the changelog said that new ones were at the ends.
- **Cause.** Views share lists of columns, and new ones were added to lists that others follow.
- **Decision.** 0.3.0 is released with the present order. Moving the columns back would give its programs the same wrong answers, so the order stays, and the upgrade step names the columns. The tester's script therefore still fails.
- **Fix.** A test holds every view and function to 0.3.0's order. It at once found that `maker` had moved the last column of `near`; that has been mended.
- **Test.** `TestSQL/column_order`, whose case of 0.2.0 is expected to fail. No fix is possible: the same query must give one order to programs of both releases, and nothing in it says which it was written for.
- **Why both can't hold.** The 27th column of `versions` is `op` in 0.2.0 and `project` in 0.3.0.dev0. The 20th of `jobs` and `queue` is `error` and `tasks_saved`, and the 7th of `nodes` is `cores` and `maintained_until`.
  So no one order starts with both, even with columns repeated. What might tell the programs apart does not:

  | By | Why not |
  |---|---|
  | the connection string | The later one adds only `channel_binding=require`, which stays in the client. A program that runs `cluster url` gets today's. |
  | a setting | The program must be changed to give it, and may as well name its columns. |
  | the release that made the cluster or the account | Programs of both ages use one account. And one program would silently get other columns from two clusters of the same release. |

  Nor would the old order save a program that scans or unpacks a whole row, since there are more columns.
- **Checked.** By [an independent check](../changed-tests.md), the script is right, and this stays broken for programs of 0.2.0 that take columns by position.
- **Since.** The test holds the order of 0.4.0.dev0, which was read from that release itself. It adds six columns and `pulses` to that of 0.3.0.
