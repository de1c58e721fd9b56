# Python took a node that waited for the catalog for dead

- **Found by.** A model that looked for why `test_calls_move_on_from_a_failed_node` had failed once on a very busy machine. That error was not kept, so this may not have been its cause.
- **How it showed.** With every disk frozen for 14 s, 3 runs of 12 raised "no node answers", though two nodes ran. A read should go on for 15 s while nodes answer, and its error should name the catalog.
- **Cause.** After 2 s of silence the client asked `/v1/health`, and gave that 2 s. But that call waits 2.5 s for the catalog, and its refusal counted as silence too. So the shorter limit for a cluster that is down applied.
- **Fix.** It asks `/v1/withdrawn`, which needs no catalog, like the Go client's ping.
- **Since.** In 17 runs with frozen disks no read failed. Two runs failed in other calls, which give up after 10 s without the catalog, and said so.
- **Cost.** A call that is under way on a cut-off node moves on when that node fails it, after about 10 s, as in Go. It took 4 s.
- **What did not show it.** Fifteen busy processes on the cluster's one core, and a stop of all its processes for 14 s at 20 moments. Beside forty, the cluster does not start in time.
- **The Go test.** `TestWorkGoesOnPastAFailedNode` had also failed once, in a stall of 14 s. It passed beside twelve busy processes on one core, and in 28 runs with such a stop. With frozen disks it failed once, when
  the freeze began just before the ingest's first call. That call gives up after 10 s of a catalog that can't commit, as it should, so nothing was changed.
- **Test.** `test_a_node_that_waits_for_the_catalog_is_not_taken_for_dead`. It at first failed in about one run of three, when the nodes replaced their stopped members in time to answer. It allows that answer, and still fails without the fix. That change has had [an independent check](../changed-tests.md).
