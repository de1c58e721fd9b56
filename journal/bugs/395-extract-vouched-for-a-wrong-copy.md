# An extract gave a wrong copy a good checksum

- **Found by** a model tester who wrote none of the code (bug 395). Extracts of a recording with a wrong copy had wrong samples, and passed `check`.
- **Cause.** An extract read by pages, and then took a new checksum.
- **Fix.** `ReadRecorded` reads each piece whole, a MiB at a time, and keeps the wanted bytes. If the sum fails, the wrong copy is shunned and the other is read.
- **Cost.** An extract reads about twice its size, and a small one reads a whole piece for each batch.
- **Tests.** `TestAnExtractReadsPastAWrongCopy`.
