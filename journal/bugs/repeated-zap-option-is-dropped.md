# A repeated `--zap-band` or `--zap-time` kept only the last

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The first band's carrier stayed in the result, with no word.
- **Cause.** The lists were plain string flags.
- **Fix.** An option can be declared a list, and its flag then adds up. The command's other lists already did.
- **Cost.** None.
- **Test.** `views.txtar`.
