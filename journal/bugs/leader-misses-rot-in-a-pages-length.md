# A leader does not notice rot in a page's overflow count (open)

Noted by the model that [added the verification](026-rot-hid-records.md), and shown in a test by another. It has not been shown on a whole cluster.

**How it shows.** One bit makes a page of the leader's database cover the next. Its records read as before, so it passes `verify`. A member that is sent the file panics as it opens it, with "multiple references", and so does each later one while that member leads.

**Cause.** `verify` reads records, and not the file's structure. By reading, the leader also frees the covered page when it next rewrites the rotten one, which would damage records that `verify` does check.

**Not fixed.** bbolt's own check was tried with the verification, and takes minutes and gigabytes for a high bit. etcd does not expose a running database's pages for a bounded one.

**Test.** `TestALeaderNoticesRotInAPagesLength` is expected to fail.
