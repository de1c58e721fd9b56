# Results' descriptions gave away private pulses

- **How it showed.** Anyone could read a private cut-out's start and DM, and a search's `rejected`, which a very bright burst raises.
- **Cause.** Descriptions were public, with one exception for jobs that select a time. That also missed anything made from a cut-out, the gaps that place it in its recording, and the bytes that a search's last stage fetches, which count its pulses.
- **Fix.** One rule replaces the exception: what a job on private samples was asked and what it reports are private, in its record and in its results'. `access.Viewer` applies it before any filter, which could otherwise find a start by bisection. A project's members now see each other's options.
- **Not taken.** A stored mark on cut-outs and their descendants, which those already stored would lack. Keeping bursts out of `rejected`, which would have left `full` and `crowded_blocks`.
- **Cost.** A listing reads each project that it meets once. Outsiders no longer see the DM of a private fold.
- **Left.** Names, sizes and tasks' timings are public. So the number of cut-outs shows, and so does the DM in a default name or in a trimmed length.
