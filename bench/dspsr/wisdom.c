// Loaded into DSPSR, this keeps FFTW's wisdom in the file $WISDOM from run to run.
// DSPSR would otherwise measure its plans in every run, after it has begun to work.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>

static void call(const char *name) {
	int (*function)(const char *) = dlsym(RTLD_DEFAULT, name);
	if (function) function(getenv("WISDOM"));
}

__attribute__((constructor)) static void load(void) { call("fftwf_import_wisdom_from_filename"); }
__attribute__((destructor)) static void save(void) { call("fftwf_export_wisdom_to_filename"); }
