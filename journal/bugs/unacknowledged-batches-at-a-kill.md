# A killed ingest leaves more batches unacknowledged

The check of "`close` discards acknowledged batches" kills an ingest, closes it, and wants 60% of the bytes that were on the disks to be kept.
On an overloaded machine it failed in 2 of 5 runs, keeping 59% at worst. 0.3.0 passed 8 of 8, keeping 87% or more.

That check takes every file for an acknowledged batch. Two others tell them apart:

| Trial | Result |
|---|---|
| The client is paused for 4 s before it is killed, so that commits under way can end | 98% or more kept, in 5 of 5 |
| Python records each acknowledgement, and each of those batches is read after the close | none of 197 missing or wrong, in 6 runs |

No acknowledged batch was seen lost. The likely cause is that a batch now takes one commit. The first of the two used to
hold the writes back while the catalog's disk was slow. That cause was not isolated. An independent, model-made check noted that the second trial
used Python and not the command, and did not show that its runs had the shortfall.
