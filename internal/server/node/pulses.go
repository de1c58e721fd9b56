package node

import (
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

func (s *services) listPulses(c *call) (any, error) {
	number := c.number("skip", 0)
	table, err := s.store.OpenFor(c.ctx, c.caller, c.query.Get("name"))
	if err != nil {
		return nil, err
	}
	defer table.Close()
	table.NoteUse()
	page := api.PulseList{Pulses: []api.PulseRow{}}
	for p, err := range signal.EachPulse(c.ctx, table.Meta, number, table.Read) {
		if err != nil {
			return nil, err
		}
		if len(page.Pulses) == api.PulsesInPage {
			page.Next = number
			break
		}
		page.Pulses = append(page.Pulses, table.PulseRow(number, p))
		number++
	}
	searched, err := table.Made.Args().Searched(table.Meta)
	page.ReferenceMHz = searched.ReferenceMHz
	return page, err
}
