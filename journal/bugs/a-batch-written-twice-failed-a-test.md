# A batch that was written twice failed a test

`TestTheOriginalRestoresEveryKindOfScan` found three or four files of an append's batch, where it wanted two: in 1 of 73 stressed runs, and 2 of 70 with 0.3.0.
A trace of three failures showed the same cause. The append's writer began a new term between the batch's write and its commit, so the batch was rightly
written again under a new name, and the first files had yet to be collected. Why the writer is released so soon was not traced.

For a time the test waited for the surplus to go. That wait has gone, since d556e6e3 keeps the writer: 42 runs passed without it.

One of 194 further runs failed in another way, for no known cause: the ingest after the loss of the gap's files was refused as "exists", though `check` passed.
