# One kernel generator, and the choice of width

## The problem

There were three ways to write a kernel. Package `fft` had Go source on the portable `simd` types, which a tool copied
for each width, and beside it shuffles written by hand for AVX-512, AVX2 and plain Go. Each of the two sub-band
prototypes had its own generator of straight-line code, for x86 only. The copying tool could not serve the sub-bands:
portable vectors can't move numbers between lanes, and the compiler won't inline a transform of 128 points.

## Options

| Option | Why not, or why |
|---|---|
| Write for 8 lanes, and emulate them with arrays elsewhere | Least work for each kernel. But NEON is lost, and each operation becomes a call, since a long function inlines only the smallest methods. Not built. |
| Expand each 8-lane operation into 8 scalar ones | Eight times the code to compile. Not built. |
| **Make every kernel generic in its number of lanes** | Chosen. With 4 lanes or 1, the steps across lanes shrink or vanish, so NEON and plain Go come from the same description. |

`fft/emit` is a library, and each package with kernels has its own `gen` command. What differs between processors is in
`emit/lanes.go`, and in the product by a stored factor. All widths are tested against the same float64 answers, in child
processes, and on emulated processors from Nehalem to Zen 2. The NEON kernels have been run only under an emulator.
A test fails if the generated files are stale.

`ExtendToInt32` changes its meaning in Go 1.28, so 8-bit samples are widened by a permutation and two shifts. That has not
been built with Go 1.28.

## What the compiler needs

The first four were found in the prototypes, and the figures are theirs.

| Habit | Remedy | Gain |
|---|---|---|
| `MulAdd` overwrites a factor, and copies go only to 15 of the 31 registers | Overwrite the factor that is done with, or copy by adding zero | the window kernel, 0.94 to 0.41 ns a sample |
| No fused multiply-subtract | Store factors with odd lanes conjugated, for the two alternating forms | 4 instructions a product, not 5 |
| An offset from a sum of pointers costs two more instructions | Step by subtracting | |
| Repeated loads are merged, and then spilled | Keep equal tables apart | |
| A two-vector permutation overwrites its indices, whose copies spill too | Load them afresh for each use | in the 512-bit convolution core, 50 stack moves to none; the time was within the noise |
| Eight complex rows need all 16 registers of AVX2 | A core of four rows there | 160 stack moves to none; the time was within the noise |

Independent operations share a line, which shortens the files and leaves their order as it was. Porting `fft` cost nothing:
in runs side by side on a busy machine, columns of 1,024 went from 0.82 to 0.60 ns a number with 512 bits, and a filter of 2^20 from 8.3
to 6.8. That machine's noise is as large, so the claim is only that they are no slower.

## The width

Go 1.27's `simd` package chooses its own width, and twice chooses wrongly for us. It takes AVX as enough for a fused multiply-add, which
kills a node on Ivy Bridge. And it gives wide vectors only to processors with VPCLMULQDQ, which no kernel uses. So Haswell, Skylake,
Cascade Lake and Zen 2 got 128 bits, which was 2 to 3.7 times slower. `fft/width_amd64.go` asks for just what the kernels use: AVX2 and FMA
for 256 bits, and AVX-512 for 512. Anything older runs plain Go. `GODEBUG=cpu.avx512f=off` gives 256 bits on a newer processor.
