# The query for unused recordings listed those that had just been read or loaded

- **Found by** a model tester who wrote none of the code (bug 379).
- **How it showed.** After an upgrade or a load no use was on record, so the query fell back on the time of making.
- **Cause.** Neither recorded a use.
- **Fix.** A load, an undrop and a copy are uses, in their own commits. The migration `last-uses` gives one to every version that has none, also on clusters that were upgraded before.
- **Cost.** One small key for each version. What really was unused seems used at the upgrade, so the query finds it up to 90 days later.
- **Test.** `TestAnUpgradeALoadAndAnUndropCountAsUses`.
