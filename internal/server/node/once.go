package node

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// once has a handler give every try of a request the reply of the try that made the change. The tries
// share the parameter "request", and the handler commits catalog.Outcome with any change.
func (s *services) once(h handler) handler {
	return func(c *call) (any, error) {
		if c.query.Get("request") == "" {
			return h(c)
		}
		asked := maps.Clone(c.query)
		asked.Del("revision") // each try may have its own
		id := sha256.Sum256(fmt.Append(nil, c.caller.Name, " ", c.r.Pattern, "?", asked.Encode()))
		c.ctx = catalog.ForRequest(c.ctx, fmt.Sprintf("%x", id[:16]), s.clock.Now)
		if first, err := s.store.Catalog.KeptOutcome(c.ctx); err != nil || first != nil {
			c.repeated = true
			return first, err
		}
		reply, failure := h(c)
		if failure == nil {
			failure = s.store.Catalog.KeepOutcome(c.ctx, reply)
		}
		if failure == nil {
			return reply, nil
		}
		// Another try may have been the cause.
		if first, err := s.store.Catalog.KeptOutcome(c.ctx); err != nil || first != nil {
			c.repeated = true
			return first, err
		}
		return nil, failure
	}
}

// onceAs is once for a caller that needs the reply as its own type.
func onceAs[Reply any](s *services, c *call, h handler) (reply Reply, _ error) {
	got, err := s.once(h)(c)
	if err != nil {
		return reply, err
	} else if !c.repeated {
		return got.(Reply), nil
	}
	err = json.Unmarshal(got.(json.RawMessage), &reply)
	return reply, err
}
