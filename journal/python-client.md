# The Python client

Figures are from one 32-core machine that was shared and overloaded (load 80 to 300), with four nodes on tmpfs and
512 MiB of complex64. Options were compared in alternation, in one process. `bench/python/throughput.py` times the rest.

## numpy alone

The client needs mutual TLS, reading into a buffer, and no time limit on a call that a live node is still working on.
`http.client` has the first two. The third is a subclass of the TLS socket, which on a 2 s timeout asks `/v1/health` on
another connection and then goes on waiting. No other HTTP library was tried.

## Slices: fewer threads are faster

The first version read six parts in six threads with `readinto`, and gave 0.4 GB/s. OpenSSL returns one 16 KiB record a
call, and each call gives up the interpreter's lock and takes it again. Medians of seven, at a load of about 120:

| Threads receiving at once | `HTTPResponse.readinto` | a loop on the TLS object |
|---|---|---|
| 6 | 0.53 GB/s (1.6 CPU-s) | 0.94 (1.1) |
| 2 | 1.54 (0.5) | 2.39 (0.4) |
| 1 | 1.44 (0.4) | 1.65 (0.3) |

So ten requests are out at once, for the nodes to prepare, and two are received at once. The loop above used the private
`_sslobj`. The public `SSLSocket.read` gave 1.73 against its 1.89 in a later run, and is what ships. The commit before
"Receive Python slices two at a time, straight from TLS" has the first version.

The same experiment at a load of 240 said the opposite (0.81, 0.52 and 0.50 for 6, 2 and 1 threads), and nearly had the
idea thrown out. A starved machine wants more threads for its share of the cores, whatever the lock does.

Two receivers then took all the page faults of a fresh result. Touching each part's pages before its turn gave
1.27 GB/s against 0.54 when every result was kept, and 1.22 against 1.10 when memory was reused (load 140).

The result is a transposed view of (stream, time), which is the order on the wire, so float samples are never copied.

## Stripes

A transpose's result is cut along its stripes, as in the Go client. It stayed at 0.57 GB/s whatever the client did. The
cause was on the nodes: `Box.Overlap` walked every run of every piece for each request, 128 pieces of 32,768 runs. Counting
one period when the strides are equal gave 1.24 GB/s, and ten requests at once 1.42. A long step through a striped
result still walks runs: `[::1000]` takes 0.34 s, against 0.02 s for rows stored by time.

## Ingest: what may resume

A node resumes an ingest whose fingerprint matches. An array has no path or modification time, and a sample of its values
would let an edited array be mixed with the old one, so all of it is hashed first, in threads. With that pass, ingest ran at
1.0 to 2.0 GB/s (0.7 once, for int8 at a load of 230). A process that ingested 0.3 GB peaked at 151 MiB, and one that
ingested 3 GB at 149 MiB, from arrays that took no memory themselves.

Content alone is the wrong fingerprint for an append: a second block of zeros would be taken for the first and dropped
without a word. An append's fingerprint includes the last whole version, so a failed one resumes and a finished one can be
repeated.

Dropping a signal during its ingest gave "no node answers". A node that refuses a batch hangs up on the unread body, and
the client saw only the reset. It now reads the reply that came first.

## Against numpy in float64

Relative L2 error for Gaussian noise and a Gaussian response, on three nodes:

| Length | fft | ifft | filter |
|---|---|---|---|
| 2^26 | 2.3e-7 | 2.3e-7 | 3.4e-7 |
| 67,108,859 (prime) | 4.5e-7 | 4.5e-7 | 7.1e-7 |

## Appends, slices and silence, in detail

- Fetched samples can't be appended if their own signal has another DM, or if both signals state a band, rate, kind or source and these differ.
- All of a fetched signal brings its own `start` to an append, unless it or the signal that it joins has none. The results of a signal with no start begin early in 1970, which counts as none.
  If neither has one, a `Signal` still brings that time, as `like` does, and its array follows the end.
- Profiles with and without weights can't be joined. The spectrum of power with weights is refused: it is copied by a dump.
- A read also fetches a short stretch that is quicker to throw away than to skip: up to 1 KiB between the samples of a step, or 256 KiB between streams.
- A node is left once it has been silent for 2 s and does not answer on a second connection. So is a connection that has carried nothing for 20 s, not even TCP's acknowledgements.
