# A restore with loss revived a maintenance that had ended

**Found by** a model tester, from another's lead.

**How it showed.** A backup was taken during a maintenance of 24 hours. After a restore, that node died, and nothing was rebuilt or alerted.

**Cause.** The node's record came back as it was.

**Fix.** A restore with loss ends every maintenance. It has waited for every node that it does not give up, so none is still stopped for that.

**Cost.** A maintenance that should go on must be asked for again.

**Test.** `TestARestoreEndsMaintenance`.
