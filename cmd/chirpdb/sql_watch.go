package main

import (
	"context"
	"io"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// sqlSilence is how long a node has to answer a probe, and the pause between probes.
const sqlSilence = 4 * time.Second

// awaitSilence reports whether a node falls silent before ctx ends. A statement may rightly say nothing for
// hours, and the kernel of a paused node answers TCP's own probes. So this asks the node itself, on other connections.
func awaitSilence(ctx context.Context, address string, limit time.Duration) bool {
	for sleep.For(ctx, limit) {
		err := probeSQL(address, limit)
		if os.IsTimeout(err) { // perhaps because this process was suspended
			err = probeSQL(address, limit)
		}
		if os.IsTimeout(err) {
			return true
		}
	}
	return false
}

// probeSQL begins a connection, as far as the node's first byte.
func probeSQL(address string, limit time.Duration) error {
	conn, err := net.DialTimeout("tcp", address, limit)
	if err != nil {
		return err
	}
	defer conn.Close()
	request, _ := new(pgproto3.SSLRequest).Encode(nil) // it is of fixed length
	if err := conn.SetDeadline(time.Now().Add(limit)); err != nil {
		return err
	} else if _, err := conn.Write(request); err != nil {
		return err
	}
	_, err = io.ReadFull(conn, request[:1])
	return err
}
