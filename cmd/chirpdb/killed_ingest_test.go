package main

import (
	"bytes"
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// tapBatches returns a cluster directory in which node 0 is a proxy. That never delivers batch 1, and reports each other that is acknowledged.
func (s *site) tapBatches(acknowledged chan<- api.Batch) (dir string) {
	return s.tap(func(proxy http.Handler) http.Handler { return withoutBatch1(proxy, acknowledged) })
}

func withoutBatch1(proxy http.Handler, acknowledged chan<- api.Batch) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("/", proxy)
	routes.HandleFunc("POST /v1/ingest/batch", func(w http.ResponseWriter, r *http.Request) {
		var b api.Batch
		body, err := io.ReadAll(r.Body)
		if err != nil || json.NewDecoder(bytes.NewReader(body)).Decode(&b) != nil || b.Index == 1 {
			<-r.Context().Done()
			panic(http.ErrAbortHandler)
		}
		reply := httptest.NewRecorder()
		r.Body = io.NopCloser(bytes.NewReader(body))
		if proxy.ServeHTTP(reply, r); reply.Code/100 == 2 {
			acknowledged <- b
		}
		w.WriteHeader(reply.Code)
		_, _ = reply.Body.WriteTo(w) // the command may have been killed
	})
	return routes
}

// tap returns a cluster directory in which node 0 is a handler that is put before a proxy of it.
func (s *site) tap(before func(proxy http.Handler) http.Handler) (dir string) {
	t := s.t
	credential, err := config.OpenCredential(s.Dir)
	succeed(t, err)
	node, err := config.OpenNode(s.NodeDir(0))
	succeed(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	succeed(t, err)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: credential.Nodes[0]})
	proxy.Transport = &http.Transport{TLSClientConfig: credential.Identity.Client(trust.AnyNode), DisableKeepAlives: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0)                       // the kill breaks off calls
	go rpc.Serve(t.Context(), listener, node.Identity, before(proxy)) //nolint:errcheck // the command would fail

	dir, credential.Nodes[0] = t.TempDir(), listener.Addr().String()
	succeed(t, os.CopyFS(dir, os.DirFS(credential.Dir)))
	settings, err := json.Marshal(credential)
	succeed(t, err)
	succeed(t, os.WriteFile(filepath.Join(dir, "client.json"), settings, 0o600))
	return dir
}

func TestACloseKeepsEveryBatchThatWasAcknowledgedToAKilledCommand(t *testing.T) {
	t.Parallel()
	s, acknowledged := newSite(t, 3), make(chan api.Batch, 1000)
	s.run(true, "generate", "-o", "obs.dada", "--samples", "4000000")
	s.run(true, "ingest", "whole", "obs.dada")
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t), "--via", "0", "--cluster", s.tapBatches(acknowledged), "ingest", "cut", "obs.dada")
	cmd.Dir, cmd.Stderr = s.dir, os.Stderr
	succeed(t, cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	var batches []api.Batch
	for len(batches) < 3 {
		select {
		case b := <-acknowledged:
			batches = append(batches, b)
		case err := <-ended:
			t.Fatalf("the ingest ended without its second batch: %v", err)
		}
	}
	succeed(t, cmd.Process.Kill())
	if <-ended == nil {
		t.Fatal("the ingest ended without its second batch")
	}
	for len(acknowledged) > 0 {
		batches = append(batches, <-acknowledged)
	}
	s.run(true, "close", "cut")
	step := max(batches[0].Samples, batches[1].Samples) // only the last batch is shorter
	read := func(name string, b api.Batch) []byte {
		info, err := s.admin.Info(t.Context(), name)
		succeed(t, err)
		box := info.Range(b.Index*step, b.Index*step+b.Samples)
		data := make([]byte, info.BoxBytes(box))
		succeed(t, s.admin.Read(t.Context(), info.Signal, box, data))
		return data
	}
	for _, b := range batches {
		if !bytes.Equal(read("cut", b), read("whole", b)) {
			t.Errorf("batch %d was acknowledged, and differs", b.Index)
		}
	}
}
