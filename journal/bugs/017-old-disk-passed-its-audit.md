# An old disk passed its audit

**Found by** a model tester that had written none of the code.

**How it showed.** Its files had the names of the other role, and rows kept one copy under an all-clear.

**Cause.** A digest sums labels, which both roles share.

**Fix.** A home answers "same" only if its files also have its role's names.

**Cost.** Each comparison reads the group's rows of the index.

**Tests.** `TestAnAuditFindsFilesUnderTheOtherRolesNames`.
