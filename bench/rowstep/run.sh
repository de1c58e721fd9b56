#!/bin/sh
# Times the fused row step beside FFTW and MKL, each on the same one core.
#
#   micromamba create -p PREFIX -c conda-forge fftw mkl-devel
#   bench/rowstep/run.sh PREFIX [CORE]
#
# The first run takes minutes, while FFTW measures its plans. They are kept in PREFIX.
set -eu
prefix=$(realpath "${1:?usage: run.sh PREFIX [CORE]}")
core=${2:-0}
cd "$(dirname "$0")"
build=$(mktemp -d)
trap 'rm -r "$build"' EXIT

GOTOOLCHAIN=go1.27.3 GOEXPERIMENT=simd go build -o "$build/chirpdb" .
compile() {
	cc -O3 -march=native -fcx-limited-range -I"$prefix/include" peer/peer.c \
		-L"$prefix/lib" -Wl,-rpath,"$prefix/lib" "$@" -lm
}
compile -o "$build/fftw" -lfftw3f
compile -o "$build/mkl" -DMKL -lmkl_rt

echo "nanoseconds a sample, and how many times faster ChirpDB is"
printf '%6s %8s %8s %8s %7s %7s\n' length ChirpDB FFTW MKL /FFTW /MKL
for bits in $(seq 12 23); do
	fftw=$(taskset -c "$core" "$build/fftw" "$bits" "$prefix/rowstep.wisdom")
	ours=$(taskset -c "$core" "$build/chirpdb" "$bits")
	mkl=$(MKL_THREADING_LAYER=SEQUENTIAL taskset -c "$core" "$build/mkl" "$bits")
	echo "2^$bits $ours $fftw $mkl" | awk '{ printf "%6s %8s %8s %8s %7.2f %7.2f\n", $1, $2, $3, $4, $3/$2, $4/$2 }'
done
