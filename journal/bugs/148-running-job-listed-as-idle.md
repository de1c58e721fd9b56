# A running job was listed with no tasks done

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `jobs`, and the Go and Python clients' lists, gave 0 tasks and 0 s for a job that `job ID` showed well under way.
- **Cause.** The catalog has a job's progress only as of its last checkpoint. SQL's views asked the driver, in code of their own, and the HTTP list did not.
- **Fix.** Both call the service's `WithProgress`. SQL no longer reads each job from the catalog a second time.
- **Not chosen.** Putting it in `List` itself. Status, cancelling and dropping by label only count jobs, and would wait for drivers.
- **Cost.** One call between nodes for each running job in a list, 32 at a time. A driver that is down or suspect is not asked.
- **Test.** `TestEveryNodeListsARunningJobWithItsProgress`.
