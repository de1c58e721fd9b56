// Loaded into DSPSR, this has FFTW measure its plans where it would estimate them,
// and keeps that wisdom in the file $WISDOM from run to run.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>

enum { ESTIMATE = 1 << 6 };

void *fftwf_plan_dft_1d(int n, void *in, void *out, int sign, unsigned flags) {
	void *(*plan)(int, void *, void *, int, unsigned) = dlsym(RTLD_NEXT, __func__);
	return plan(n, in, out, sign, flags & ~ESTIMATE);
}

void *fftwf_plan_dft_r2c_1d(int n, void *in, void *out, unsigned flags) {
	void *(*plan)(int, void *, void *, unsigned) = dlsym(RTLD_NEXT, __func__);
	return plan(n, in, out, flags & ~ESTIMATE);
}

static void call(const char *name) {
	int (*function)(const char *) = dlsym(RTLD_DEFAULT, name);
	if (function) function(getenv("WISDOM"));
}

__attribute__((constructor)) static void load(void) { call("fftwf_import_wisdom_from_filename"); }
__attribute__((destructor)) static void save(void) { call("fftwf_export_wisdom_to_filename"); }
