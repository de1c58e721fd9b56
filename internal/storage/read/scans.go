package read

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/api"
)

// scansInPage is the most scans in a ScanList.
const scansInPage = 1000

// Scans lists the scans of some length that begin at or after a sample, each with its first stretch. If whole, it lists only the first of them, with all.
func (snap *Snapshot) Scans(ctx context.Context, samples, from int64, whole bool) (api.ScanList, error) {
	list := api.ScanList{Ref: snap.Ref(), End: snap.Start.AddSamples(snap.Samples, snap.Rate), Scans: []api.Scan{}}
	if snap.IsJoin() || snap.Made != nil {
		return list, nil
	}
	var scan api.Scan
	var sum uint64
	number, end := -1, from
	finish := func() {
		if number >= 0 && end-scan.Base == samples {
			list.Scans = append(list.Scans, scan)
		}
	}
	for p, err := range snap.Pieces(ctx, from, snap.Samples) {
		if err != nil {
			return list, err
		}
		if p.Scan != number {
			finish()
			if len(list.Scans) == scansInPage || whole && len(list.Scans) > 0 {
				list.Next = p.Box.From
				return list, nil
			}
			number, scan = p.Scan, api.Scan{Base: p.Box.From}
		}
		end = p.Box.To
		stretch := api.Stretch{From: p.Box.From - scan.Base, To: end - scan.Base}
		switch n := len(scan.Stored); {
		case n > 0 && scan.Stored[n-1].From == stretch.From: // it has other streams of the same samples
		case n == 0 || whole:
			scan.Stored, sum = append(scan.Stored, stretch), 0
		default:
			continue
		}
		sum += p.Sum
		scan.Stored[len(scan.Stored)-1].Checksum = fmt.Sprintf("%016x", sum)
	}
	finish()
	return list, nil
}
