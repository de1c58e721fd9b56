# NULL was taken for a name

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Drivers that bind on the client write None as `NULL`. With `key = NULL`, a second job was answered with the first one's result.
- **Cause.** A name or a value could be any word.
- **Fix.** It is refused with `22004`, as a bound NULL is.
- **Cost.** A signal that is called `null` needs double quotes.
- **Test.** `TestSQL/options`.
