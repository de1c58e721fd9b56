package rpc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"testing/iotest"
)

func TestALoanOfManyPartsReadsAsOne(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	parts := make([][]byte, 3*mostExtents)
	for i := range parts {
		parts[i] = make([]byte, random.Uint64()%4)
		_, _ = random.Read(parts[i])
	}
	ticket, end := lend(parts...)
	defer end()
	open := func() *borrowed {
		b, err := borrow(t.Context(), os.Getpid(), ticket)
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	want := bytes.Join(parts, nil)
	if err := iotest.TestReader(open(), want); err != nil {
		t.Error(err)
	}
	got := bytes.NewBuffer(make([]byte, 0, 2*len(want))) // so that one read asks for everything
	if _, err := got.ReadFrom(open()); err != nil || !bytes.Equal(got.Bytes(), want) {
		t.Errorf("%d bytes of %d came, or they differ: %v", got.Len(), len(want), err)
	}
}

func TestNothingIsReadOfALoanThatHasEnded(t *testing.T) {
	ticket, end := lend([]byte("pulsar"))
	b, err := borrow(t.Context(), os.Getpid(), ticket)
	if err != nil {
		t.Fatal(err)
	}
	room := make([]byte, 3)
	if n, err := b.Read(room); string(room[:n]) != "pul" || err != nil {
		t.Fatalf("read %q: %v", room[:n], err)
	}
	end()
	if n, err := b.Read(room); n != 0 || !errors.Is(err, errLoanEnded) {
		t.Errorf("read %q: %v", room[:n], err)
	}
}
