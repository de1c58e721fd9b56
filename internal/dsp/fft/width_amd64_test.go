//go:build go1.27 && goexperiment.simd

package fft

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
)

// wantBits tells a child process which width it should have chosen.
const wantBits = "FFT_TEST_BITS"

// rerun runs some tests in a child process, since the width is fixed when a process starts.
func rerun(t *testing.T, bits int, debug string, command ...string) {
	t.Parallel()
	child := exec.Command(command[0], command[1:]...)
	child.Env = append(os.Environ(), "GODEBUG="+debug, wantBits+"="+strconv.Itoa(bits))
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestChosenWidth(t *testing.T) {
	if os.Getenv(wantBits) == "" {
		t.Skip("only for a child process")
	}
	if got := strconv.Itoa(vectorBits); got != os.Getenv(wantBits) {
		t.Errorf("chose %s bits, want %s", got, os.Getenv(wantBits))
	}
}

func TestNarrowerVectors(t *testing.T) {
	for bits, debug := range map[int]string{256: "cpu.avx512f=off", 32: "cpu.fma=off"} {
		if bits < vectorBits {
			t.Run(debug, func(t *testing.T) { rerun(t, bits, debug, os.Args[0], "-test.skip", "Narrower|OlderProcessors") })
		}
	}
}

// The emulator refuses any instruction that the processor lacks.
func TestOlderProcessors(t *testing.T) {
	qemu, err := exec.LookPath("qemu-x86_64-static")
	if err != nil {
		t.Skip(err)
	}
	for cpu, bits := range map[string]int{"Nehalem": 32, "IvyBridge": 32, "Haswell": 256, "EPYC-Rome": 256} {
		t.Run(cpu, func(t *testing.T) {
			rerun(t, bits, "", qemu, "-cpu", cpu, os.Args[0], "-test.skip", "Narrower|OlderProcessors|InPlace|RowMatches")
		})
	}
}
