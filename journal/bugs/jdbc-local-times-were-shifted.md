# JDBC's local times were shifted

- **Found by.** A model tester who wrote none of the code (bug 254).
- **How it showed.** A `LocalDateTime` of 07:00 from Sydney was stored as 21:00.
- **Cause.** The driver adds its machine's offset to a `timestamp`'s text, and that was obeyed.
- **Fix.** The offset of a `timestamp` or `date` is ignored, as PostgreSQL does.
- **Cost.** None.
- **Test.** `TestOnlyATimeWithAZoneIsMovedByItsOffset`.
