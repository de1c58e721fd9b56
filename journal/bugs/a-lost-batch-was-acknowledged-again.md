# A lost batch that was sent again was acknowledged, and not stored

- **Found by.** A model tester, once, after a restore with loss.
- **How it showed.** `POST /v1/ingest/batch` returned 200, and the batch's rows stayed unreadable. It needs no restore, and a closed version did the same.
- **Cause.** A batch that was listed already was compared only with its recorded sum. Only one sent with `again` looked at the files.
- **Fix.** Its copies are read before it is acknowledged, and it is stored again if it may be lost, by the same rule and code as for `again`.
- **Cost.** A batch that comes twice has its copies read once, and waits for a holder that hangs. One whose holders are all merely out of reach is acknowledged, as before.
- **Test.** `store/resend_test.go`.
