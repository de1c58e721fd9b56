# The simulation missed a brief crash

- **How it showed.** `lost-node,1,0,crash-caller,call:clock,2` failed about once in fifteen runs: "an acknowledged batch had to be sent again".
- **Cause.** One holder of the batch was lost, and the other crashed and was started again at once. The catalog then took six seconds to form. A resumed ingest stored the batch again, as it must when no copy can be read.
  The check allows that within ten seconds of two nodes being out together. But it looked for such times only every 50 ms, and this crash was shorter.
- **Fix.** It also looks at each crash. The rule and its ten seconds are the same. Nothing was lost, and the product did not change.
- **Wrong guess.** That the check had no such allowance, and needed one.
