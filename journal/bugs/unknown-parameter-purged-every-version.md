# An unknown parameter purged every version

- **Found by.** A model tester who wrote none of the code (bug 324).
- **How it showed.** `DELETE /v1/signal?name=s&version=1&purge=true` deleted every version for good.
- **Cause.** Each handler took what it knew from the query, and nothing looked at the rest. Each also had to remember to check for values that could not be parsed.
- **Fix.** A route lists what it takes where it is declared, and one table gives each parameter's form (`node/request.go`). The request is checked before the handler runs, so handlers have no such errors left.
- **The same kind.** These also purged everything: an empty `through=`, as from an unset shell variable; `through=0`; `through` given twice; and `through` in a JSON body. In a body, a field given twice took its last value, whatever its case, and anything after the first object was ignored. Either could make a private ingest public.
- **Option.** A struct for each route's query would type it too, but meant rewriting every handler for the same refusals.
- **Test.** `TestARequestIsUnderstoodWholeOrRefused`, which takes its routes from the source.
