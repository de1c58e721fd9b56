# `= ANY($1)` was refused in pgx's simple protocol

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Error `0A000`, for a query that the manual shows and that pgx's other modes ran.
- **Cause.** In that mode the driver writes the list into the statement, as `'{1,2}'` or `null`. `ANY` took only a parameter or `ARRAY[...]`.
- **Fix.** `anyOfLiteral` reads the text as it would a parameter's, and gives its elements the type of the left side.
- **Cost.** None. Each distinct element is one of the engine's parameters, as in an `IN` list, and has that limit.
- **Test.** `TestSQL/values`, in three modes.
