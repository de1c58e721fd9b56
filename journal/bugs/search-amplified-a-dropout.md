# A search amplified the rounding in a dropout

- **How it showed.** With 0.6 s or more of zeros in 8-bit noise, and no gap declared, a series depended on the job's placement and failed `verify`.
- **Cause.** Amid zeros a filterbank holds rounding. A cell was dead only if it was constant, so that was scaled up to unit noise, and took its slope from a real neighbour.
- **Fix.** A cell of integer samples is dead if its mean is under 0.001 of a count's square. Their own rounding gives a sixth.
- **Left.** Floats have no such scale. Comparing a cell with its neighbours would not reach the middle of a long dropout.
