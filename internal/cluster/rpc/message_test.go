package rpc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

func TestAHeadIsReadAsItWasWrittenAndASpoiltOneDoesNoHarm(t *testing.T) {
	want := head{kind: held, call: 1 << 40, size: unsized, status: 404, method: "PUT", host: "a:1", target: "/a?b=c", header: http.Header{"A": {"", "b"}, "C": {"d"}}}
	text := want.encode(0)
	if got, err := readHead(bytes.NewReader(text)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for n := range text {
		if _, err := readHead(bytes.NewReader(text[:n])); err == nil {
			t.Errorf("%d of its %d bytes were taken for a head", n, len(text))
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		spoilt := bytes.Clone(text)
		for range 3 {
			spoilt[sizeBytes+random.IntN(len(text)-sizeBytes)] = byte(random.Uint32())
		}
		if h, err := readHead(bytes.NewReader(spoilt)); err == nil && h.size < unsized {
			t.Fatalf("got a size of %d", h.size)
		}
	}
	if _, err := readHead(strings.NewReader("HTTP/1.1 404 Not Found\r\n\r\n")); !errors.Is(err, errGarbled) {
		t.Errorf("a reply in HTTP gave %v", err)
	}
}
