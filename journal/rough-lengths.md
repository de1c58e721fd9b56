# Lengths with large prime factors

## The problem

[A crowd's filters](one-wide-cache.md#filters) sent 64 to 77 bytes a sample. A length with any factor above 5 was done as two convolutions of twice the length, each with two exchanges.

## Options

- **Store the transform of the response's kernel,** which makes one convolution of the two. It still doubles the length, helps only from the second job on, and is a new thing to store. It was not built.
- **Keep the large factors within a row** (`transpose/rough.go`). A recording is whole blocks, so its length is a multiple of 1,024 or so. That makes the matrix's columns, and only each row's transform is Bluestein's, in the caches of one task. The exchanges are those of a smooth length, and results change only by rounding.

A length with too few small factors for half of its tasks, or whose rows would pass 2^21, is done as before. So are real samples with a DM.

## Figures

`filter` of 1024 × 16,381 8-bit samples by a complex response, on a busy machine. The job had 6 nodes in network namespaces on 3 cores, and links of 1,600 Mbit/s.

| | Before | After |
|---|---|---|
| Bytes a sample | 59.1 59.7 59.3 | 24.0 24.1 24.9 |
| Seconds | 3.26 3.37 3.57 | 1.51 1.48 1.44 |
| `BenchmarkStages`, ns a sample, in turn | 135 147 137 | 61 52 57 |
