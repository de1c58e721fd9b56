// Package ffttest holds the tests that every package with kernels needs.
package ffttest

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
)

// wantWidth tells a child process which width it should have chosen.
const wantWidth = "FFT_TEST_WIDTH"

// OtherWidths runs the package's tests again with each narrower x86 width, in child processes,
// since the width is fixed when a process starts. It leaves out those that match skip, unless that is empty.
func OtherWidths(t *testing.T, skip string) { eachNarrower(t, 1, os.Args[0], "-test.skip", skip) }

func eachNarrower(t *testing.T, least int, command ...string) {
	if inChild(t) {
		return
	}
	for width, debug := range map[int]string{8: "cpu.avx512f=off", 1: "cpu.fma=off"} {
		if least <= width && width < fft.Width() && fft.Width() >= 8 {
			t.Run(debug, func(t *testing.T) { rerun(t, width, debug, command...) })
		}
	}
}

// SameInOtherWidths runs the calling test again with each narrower x86 width, and fails unless it comes to the same text.
func SameInOtherWidths(t *testing.T, text string) { sameFrom(t, 1, text) }

// SameAt256Bits is SameInOtherWidths without the scalar kernels.
func SameAt256Bits(t *testing.T, text string) { sameFrom(t, 8, text) }

func sameFrom(t *testing.T, least int, text string) {
	const wantText = "FFT_TEST_TEXT"
	if want := os.Getenv(wantText); want != "" && want != text {
		t.Errorf("%d lanes give\n%s\nand more give\n%s", fft.Width(), text, want)
	}
	eachNarrower(t, least, "env", wantText+"="+text, os.Args[0], "-test.run", "^"+t.Name()+"$")
}

// OlderProcessors is OtherWidths under an emulator, which refuses any instruction that the processor lacks.
func OlderProcessors(t *testing.T, skip string) {
	if inChild(t) {
		return
	}
	qemu, err := exec.LookPath("qemu-x86_64-static")
	if err != nil || fft.Width() < 8 {
		t.Skip("needs qemu-x86_64-static and the x86 kernels")
	}
	for cpu, width := range map[string]int{"Nehalem": 1, "IvyBridge": 1, "Haswell": 8, "EPYC-Rome": 8} {
		t.Run(cpu, func(t *testing.T) { rerun(t, width, "", qemu, "-cpu", cpu, os.Args[0], "-test.skip", skip) })
	}
}

// inChild reports whether this is a child process, and if so checks its width.
func inChild(t *testing.T) bool {
	want := os.Getenv(wantWidth)
	if got := strconv.Itoa(fft.Width()); want != "" && got != want {
		t.Errorf("chose %s lanes, want %s", got, want)
	}
	return want != ""
}

func rerun(t *testing.T, width int, debug string, command ...string) {
	t.Parallel()
	child := exec.Command(command[0], command[1:]...)
	child.Env = append(os.Environ(), "GODEBUG="+debug, wantWidth+"="+strconv.Itoa(width))
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

// Current checks that the package's gen_*.go files are what its ./gen writes.
func Current(t *testing.T) {
	if inChild(t) {
		return
	}
	t.Parallel()
	if out, err := exec.Command("go", "run", "./gen", "-check").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
