# No critical alert while the catalog waited after a power cut

**Found by** a model tester that had written none of the code, with a real Prometheus. Two of four nodes returned, nothing could be read, and `CatalogDown` was not even pending.

**Cause.** A node gives no metrics until it has joined, since it can't check the scraper's credential, and the rule needed a series from some node.

**Fix.** The rule counts a target without that series as having no catalog. So it also fires when every node is down, which serving the metric early would not have covered.

**Cost.** It fires too if Prometheus can scrape no node at all.

**Test.** "too few nodes return after a power cut" in `monitoring/alerts_test.yml`. Two other cases there listed only the node that is down, and were given the series of one that is up; what they expect is unchanged.
