package client

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Pulses returns the rows of a table that a search made, in order of time.
func (c *Client) Pulses(ctx context.Context, s Signal) ([]Pulse, error) {
	return signal.ReadPulses(ctx, s.Meta, c.Reader(s))
}
