# A batch that was sent again was acknowledged with no copy

- **Found by.** A model tester who wrote none of the code (bug 323).
- **How it showed.** Both holders of a batch were destroyed. Within `--repair-after`, the same batch got status 200 through a third node, and nothing was stored.
- **Cause.** A repeat was stored again only if a copy was known to be lost. Two copies that were merely out of reach counted as saved.
- **Fix.** One function, `lost`, decides for a repeat and for a resumed ingest. Rows count as saved only if a copy has just been reread. Otherwise they are stored again, or the answer is `unavailable`.
- **Options.** Always answering `unavailable` is simpler, but a pipe gives up after two minutes, and the rest of its recording goes with it. So an open ingest stores the rows again once their nodes are down. Always storing would give a group new homes whenever one node failed to reach two others, so that case is refused, and the client tries another node.
- **The same kind, found by looking.** Each was reproduced in `store/resume_test.go` first.
  - A resumed ingest listed as `saved` the batches that were deleted, damaged in both copies, or on two stopped nodes. It looked only for the files' names. It now rereads them, which takes less time than writing them did.
  - A node that had a page of the manifest in its cache did not notice that the page's files were gone.
  - A load acknowledged a piece that came again after it was listed in a page, and then kept the first, which may have been damaged.
- **Wrong guess.** That a load could also finish with a piece whose nodes were down. Its last step asks for every copy, and refuses.
- **Left as it is.** A repeat with one sound copy is acknowledged, and repair makes the other, as for any batch whose node fails just after it is saved.
