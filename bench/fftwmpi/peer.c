// Times whole-length dedispersion with FFTW-MPI, as ChirpDB's job is timed: from
// stored 8-bit samples to two synced copies of the complex64 result.
//
//   mpiexec -n RANKS peer LOG2N REPEATS DIRECTORY [WISDOM]
//
// FFTW gets every advantage. Planning is not timed, nor is freeing the last
// result. Nothing is checksummed, encrypted or checked, and both copies stay on
// the rank that made them. The spectrum is left scrambled, which saves two
// transposes; the chirp takes its bins in that order too, so it costs what the
// true one does but is not the true one. Only its energy is checked.
#include <fcntl.h>
#include <fftw3-mpi.h>
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/uio.h>
#include <unistd.h>

#define CENTRE_MHZ 1400.0
#define BAND_MHZ 400.0
#define DM 100.0
#define PLANNING_SECONDS 40
#define BATCH 1024

// One rank's part of the signal, or of its spectrum.
struct share {
	ptrdiff_t first, count;
	fftwf_complex *values;
};

static int rank;

static void require(int ok, const char *what) {
	if (!ok) {
		perror(what);
		MPI_Abort(MPI_COMM_WORLD, 1);
	}
}

// Returns the time once every rank has arrived.
static double together(void) {
	MPI_Barrier(MPI_COMM_WORLD);
	return MPI_Wtime();
}

static void move_all(ssize_t (*move)(int, const struct iovec *, int), int fd, void *data, size_t size) {
	for (struct iovec left = {data, size}; left.iov_len > 0;) {
		ssize_t n = move(fd, &left, 1);
		require(n > 0, "moving a file's bytes");
		left = (struct iovec){(char *)left.iov_base + n, left.iov_len - n};
	}
}

static void save(const char *path, void *data, size_t size) {
	int fd = creat(path, 0600);
	require(fd >= 0, path);
	move_all(writev, fd, data, size);
	require(fsync(fd) == 0 && close(fd) == 0, path);
}

// Unpacks through a buffer that stays in cache.
static void load(const char *path, struct share to) {
	static int8_t codes[1 << 18];
	int fd = open(path, O_RDONLY);
	require(fd >= 0, path);
	float *next = (float *)to.values;
	for (size_t left = 2 * to.count, n; left > 0; left -= n, next += n) {
		n = left < sizeof codes ? left : sizeof codes;
		move_all(readv, fd, codes, n);
		for (size_t i = 0; i < n; i++) next[i] = codes[i];
	}
	close(fd);
}

// Sines and cosines have loops of their own, since the compiler can't vectorise sincos.
static void dedisperse(struct share spectrum, ptrdiff_t length) {
	const double strength = DM / 2.41e-10 / (CENTRE_MHZ * CENTRE_MHZ), spacing = BAND_MHZ / length;
	const float gain = 1.0f / length;
	for (ptrdiff_t done = 0; done < spectrum.count; done += BATCH) {
		fftwf_complex *bins = spectrum.values + done;
		double lowest = (spectrum.first + done) * spacing - BAND_MHZ / 2;
		float radians[BATCH], sines[BATCH];
		for (int k = 0; k < BATCH; k++) {
			double offset = lowest + k * spacing, cycles = strength * offset * offset / (CENTRE_MHZ + offset);
			radians[k] = (float)(cycles - nearbyint(cycles)) * (float)(2 * M_PI);
		}
		for (int k = 0; k < BATCH; k++) sines[k] = sinf(radians[k]);
		for (int k = 0; k < BATCH; k++) {
			float a = bins[k][0] * gain, b = bins[k][1] * gain, cosine = cosf(radians[k]);
			bins[k][0] = a * cosine - b * sines[k];
			bins[k][1] = b * cosine + a * sines[k];
		}
	}
}

static double energy(struct share s) {
	double sum = 0;
	for (ptrdiff_t i = 0; i < s.count; i++) sum += s.values[i][0] * s.values[i][0] + s.values[i][1] * s.values[i][1];
	MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
	return sum;
}

int main(int argc, char **argv) {
	MPI_Init(&argc, &argv);
	MPI_Comm_rank(MPI_COMM_WORLD, &rank);
	require(argc >= 4 && chdir(argv[3]) == 0, "usage: peer LOG2N REPEATS DIRECTORY [WISDOM]");
	const char *wisdom = argv[4];
	ptrdiff_t length = (ptrdiff_t)1 << atoi(argv[1]);

	fftwf_mpi_init();
	struct share signal, spectrum;
	ptrdiff_t room = fftwf_mpi_local_size_1d(length, MPI_COMM_WORLD, FFTW_FORWARD, FFTW_MPI_SCRAMBLED_OUT,
		&signal.count, &signal.first, &spectrum.count, &spectrum.first);
	signal.values = fftwf_alloc_complex(room);
	spectrum.values = fftwf_alloc_complex(room);
	require(signal.values && spectrum.values && spectrum.count % BATCH == 0, "sharing out the signal");
	if (wisdom && rank == 0) fftwf_import_wisdom_from_filename(wisdom);
	fftwf_mpi_broadcast_wisdom(MPI_COMM_WORLD);
	fftwf_set_timelimit(PLANNING_SECONDS);
	fftwf_plan there = fftwf_mpi_plan_dft_1d(length, signal.values, spectrum.values, MPI_COMM_WORLD,
		FFTW_FORWARD, FFTW_MEASURE | FFTW_MPI_SCRAMBLED_OUT);
	fftwf_plan back = fftwf_mpi_plan_dft_1d(length, spectrum.values, signal.values, MPI_COMM_WORLD,
		FFTW_BACKWARD, FFTW_MEASURE | FFTW_MPI_SCRAMBLED_IN);
	fftwf_mpi_gather_wisdom(MPI_COMM_WORLD);
	if (wisdom && rank == 0) fftwf_export_wisdom_to_filename(wisdom);

	char input[32], copies[2][32];
	sprintf(input, "input-%d", rank);
	for (int c = 0; c < 2; c++) sprintf(copies[c], "copy-%d-%d", c, rank);
	srandom(rank + 1);
	for (ptrdiff_t i = 0; i < signal.count; i++) ((uint16_t *)spectrum.values)[i] = random();
	save(input, spectrum.values, 2 * signal.count);
	load(input, signal);
	double expected = energy(signal);

	for (int repeat = -1; repeat < atoi(argv[2]); repeat++) { // the first warms up
		double began = together();
		load(input, signal);
		double loaded = together();
		fftwf_execute(there);
		dedisperse(spectrum, length);
		fftwf_execute(back);
		double computed = together();
		for (int c = 0; c < 2; c++) save(copies[c], signal.values, sizeof(fftwf_complex) * signal.count);
		double stored = together();
		require(fabs(energy(signal) / expected - 1) < 1e-4, "the result's energy is wrong");
		for (int c = 0; c < 2; c++) unlink(copies[c]);
		if (rank == 0 && repeat >= 0) printf("compute %.3f s, stored %.3f s\n", computed - loaded, stored - began);
	}
	MPI_Finalize();
}
