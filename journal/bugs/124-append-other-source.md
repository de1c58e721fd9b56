# Another pulsar's scan was appended under the first one's name

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The second scan could not be found by its source, and was exported under the first one's.
- **Cause.** An append dropped the new header unread.
- **Fix.** The node refuses new samples that state another `SOURCE`, `TELESCOPE`, position (by over a minute of arc), `STATE` or feed than
  the signal, or one that the signal lacks. Other names for one pulsar or site pass.
- **Cost.** None.
- **Test.** `TestAnAppendKeepsItsSourceOrIsRefused`.
