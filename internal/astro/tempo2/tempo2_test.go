package tempo2

import (
	"os/exec"
	"testing"
)

func TestAByteOrderMarkChangesNoPredictor(t *testing.T) {
	if _, err := exec.LookPath("tempo2"); err != nil {
		t.Skip("needs tempo2")
	}
	const par = "PSRJ J0900-4500\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"
	const request = "pks 59001.370 59001.375 1399 1401 12 2 1200"
	want, err := Predict(t.Context(), par, request)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Predict(t.Context(), "\ufeff"+par, request); got != want {
		t.Errorf("got %.100q and %v, want %.100q", got, err, want)
	}
}
