#!/bin/sh
# Times FFTW-MPI on this one machine, with a rank pinned to each core that the
# script may use. Compare its "stored" time with `chirpdb bench` on the same cores.
#
#   taskset -c 0-15 bench/fftwmpi/run.sh LOG2N [REPEATS [DIRECTORY]]
#
# The first run has micromamba install MPICH and FFTW in $PREFIX. The first at each
# size takes minutes, while FFTW measures its plans. They are kept in $PREFIX too.
set -eu
bits=${1:?usage: run.sh LOG2N [REPEATS [DIRECTORY]]}
here=$(realpath "$(dirname "$0")")
prefix=${PREFIX:-$here/../../.tools/fftwmpi}
[ -d "$prefix" ] || micromamba create -q -y -p "$prefix" -c conda-forge mpich 'fftw=*=mpi_mpich*' >&2
cc -O3 -march=native -ffast-math -I"$prefix/include" "$here/peer.c" -o "$prefix/peer" \
	-L"$prefix/lib" -Wl,-rpath,"$prefix/lib" -lfftw3f_mpi -lfftw3f -lmpi -lmvec -lm

files=$(mktemp -d "${3:-/dev/shm}/fftwmpi-XXXXXX")
trap 'rm -r "$files"' EXIT
# MPICH would otherwise bind ranks to the machine's first cores, not to ours.
cores=$(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , '\n' | awk -F- '{ for (c = $1; c <= $NF; c++) print c }' | paste -sd,)
"$prefix/bin/mpiexec" -launcher fork -hosts localhost -n "$(nproc)" -bind-to "user:$cores" \
	"$prefix/peer" "$bits" "${2:-3}" "$files" "$prefix/$bits.wisdom"
