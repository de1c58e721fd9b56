// The row step on FFTW or, with -DMKL, on MKL: transform, multiply, inverse.
//
// Usage: peer BITS [WISDOM_FILE]. Prints the median nanoseconds a sample.
//
// The peer gets every advantage: its chirp is a table made beforehand, planning
// is not timed, its memory is on huge pages, and the better of an in-place and
// an out-of-place plan is reported.
#include <complex.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

typedef float complex sample;

#ifdef MKL
#include <mkl_dfti.h>

static DFTI_DESCRIPTOR_HANDLE handle;

static void plan(long n, sample *x, sample *spectrum, const char *wisdom) {
  if (DftiCreateDescriptor(&handle, DFTI_SINGLE, DFTI_COMPLEX, 1, n) ||
      DftiSetValue(handle, DFTI_PLACEMENT, x == spectrum ? DFTI_INPLACE : DFTI_NOT_INPLACE) ||
      DftiCommitDescriptor(handle))
    abort();
}
static void forward(sample *x, sample *spectrum) { DftiComputeForward(handle, x, spectrum); }
static void inverse(sample *x, sample *spectrum) { DftiComputeBackward(handle, spectrum, x); }
#else
#include <fftw3.h>

static fftwf_plan there, back;

static void plan(long n, sample *x, sample *spectrum, const char *wisdom) {
  if (wisdom) fftwf_import_wisdom_from_filename(wisdom);
  there = fftwf_plan_dft_1d(n, x, spectrum, FFTW_FORWARD, FFTW_MEASURE | FFTW_DESTROY_INPUT);
  back = fftwf_plan_dft_1d(n, spectrum, x, FFTW_BACKWARD, FFTW_MEASURE | FFTW_DESTROY_INPUT);
  if (wisdom) fftwf_export_wisdom_to_filename(wisdom);
}
static void forward(sample *x, sample *spectrum) { fftwf_execute(there); }
static void inverse(sample *x, sample *spectrum) { fftwf_execute(back); }
#endif

enum { ROUNDS = 9, SAMPLES_A_ROUND = 1 << 24, HUGE_PAGE = 2 << 20 };

static sample *allocate(long n) {
  size_t bytes = (n * sizeof(sample) + HUGE_PAGE - 1) / HUGE_PAGE * HUGE_PAGE;
  sample *p = aligned_alloc(HUGE_PAGE, bytes);
  if (!p) abort();
  madvise(p, bytes, MADV_HUGEPAGE);
  return p;
}

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}

static int ascending(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static double measure(long n, sample *x, sample *spectrum, const sample *restrict chirp, const char *wisdom) {
  plan(n, x, spectrum, wisdom);
  for (long i = 0; i < n; i++) x[i] = drand48() - 0.5 + I * (drand48() - 0.5);
  long steps = SAMPLES_A_ROUND / n;
  double times[ROUNDS], energy = 0;
  for (int round = 0; round < ROUNDS; round++) {
    double start = now();
    for (long step = 0; step < steps; step++) {
      forward(x, spectrum);
      for (long k = 0; k < n; k++) spectrum[k] *= chirp[k];
      inverse(x, spectrum);
    }
    times[round] = (now() - start) / (steps * n);
  }
  for (long i = 0; i < n; i++) energy += crealf(x[i] * conjf(x[i]));
  if (!(fabs(6 * energy / n - 1) < 0.1)) abort(); // a chirp keeps the power
  qsort(times, ROUNDS, sizeof *times, ascending);
  return times[ROUNDS / 2];
}

int main(int argc, char **argv) {
  long n = 1L << atoi(argv[1]);
  sample *x = allocate(n), *spectrum = allocate(n), *chirp = allocate(n);
  for (long k = 0; k < n; k++) {
    double u = (double)(2 * k < n ? k : k - n) / n;
    chirp[k] = cexp(2 * M_PI * I * fmod(1e6 * u * u / (1 + 0.1 * u), 1)) / n;
  }
  printf("%.2f\n", fmin(measure(n, x, x, chirp, argv[2]), measure(n, x, spectrum, chirp, argv[2])));
}
