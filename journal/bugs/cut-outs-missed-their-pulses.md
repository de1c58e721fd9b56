# Cut-outs missed their pulses

- **How it showed.** The tutorial's statement cut out noise, with no error, after a search with `--band` or `--reference`, or of a signal that starts later than its recording.
- **Cause.** A pulse is timed at the search's reference frequency, which `pulses()` did not give. And `recording_time` counts from the recording, but `from` from the job's input.
- **Fix.** `pulses()` has `reference`. The statement passes that, takes its time from `utc`, and pads, so that a sweep which runs off the end fails no job.
- **Left.** A statement that leaves out `reference` still gets the band's centre.
