# A job that failed just after a restart raised no alert

**Found by** a model, as a lead from reading, and shown with `promtool`.

**Cause.** `JobsFailing` looked for an increase. A count that is 1 at a process's first scrape shows none, if the series is new or the last process had also counted 1.

**Fix.** It also fires for any count in a process that is under 15 minutes old.

**Cost.** That age is by the node's clock, so a wrong clock shortens or lengthens this part of the alert.

**Test.** "a job fails before a node that has started is scraped", in `monitoring/alerts_test.yml`.
