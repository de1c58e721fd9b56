package client

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// This file keeps a file with no start time from being appended twice. Its fingerprint does not outlast a move, a touch or
// the version that added it, so its samples are compared with each scan of the same length.

// refuseRepeat fails if a signal's latest version has all of a source's samples as one of its scans.
func (c *Client) refuseRepeat(ctx context.Context, name string, source Source) error {
	in := &ingest{Client: c, source: source}
	var first batch // which the scans are told apart by, and most have of one length
	release := func() {
		if first.buffer != nil {
			first.buffer.Release()
		}
	}
	defer release()
	list := func(name string, from int64, whole bool) (api.ScanList, error) {
		r := get(named("/v1/scans", name)).with("samples", source.Meta.Samples).with("from", from).with("whole", whole)
		return call[api.ScanList](ctx, c, reading, r)
	}
	for from := int64(0); ; {
		page, err := list(name, from, false)
		if errors.Is(err, errs.NotFound) { // as from the nodes of an earlier release, which can't list them
			return nil
		} else if err != nil {
			return err
		}
		name = page.String()
		for _, scan := range page.Scans {
			if stored := scan.Stored[0]; first.buffer == nil || first.Samples != stored.To {
				release()
				first = batch{}
				read, err := in.readStretch(stored)
				if err != nil {
					return err
				}
				first = read
			}
			in.Base = scan.Base
			if in.checksum(first) != scan.Stored[0].Checksum {
				continue
			}
			whole, err := list(name, scan.Base, true)
			if err == nil && len(whole.Scans) > 0 {
				err = in.refuseIfEqual(page, whole.Scans[0])
			}
			if err != nil {
				return err
			}
		}
		if page.Next == 0 {
			return nil
		}
		from = page.Next
	}
}

func (in *ingest) readStretch(s api.Stretch) (batch, error) {
	in.BatchSamples = s.To - s.From
	return in.read(s.From, s.To-s.From)
}

func (in *ingest) refuseIfEqual(of api.ScanList, scan api.Scan) error {
	for _, stored := range scan.Stored {
		b, err := in.readStretch(stored)
		if err != nil {
			return err
		}
		sum := in.checksum(b)
		b.buffer.Release()
		if sum != stored.Checksum {
			return nil
		}
	}
	return errs.Exists.Errorf("%s has these very samples already, from its sample %d on, so nothing is added: if they are new ones and no repeat, give --start %s",
		of.Ref, scan.Base, of.End)
}
