package worker

import (
	"bufio"
	"bytes"
	"compress/flate"
	"context"
	"encoding/binary"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Tasks are cut along the input's pieces, and every node must cut the same ones for as long as the job runs. A move by stream
// splits pieces, and lists the parts where the whole was. So the number of streams in each is enough to find the old pieces again.

// Widths returns what a plan made for this problem must have in its Shape.
func (p *Problem) Widths() (all [][]byte) {
	if p.rejoined != nil {
		return p.rejoined
	}
	for i, l := range p.Listed {
		if l.Scale > 1 || !slices.ContainsFunc(l.Pieces, func(piece replica.Piece) bool { return piece.Box.Streams > 1 }) {
			continue
		}
		var widths []byte
		for _, piece := range l.Pieces {
			widths = binary.AppendUvarint(widths, uint64(piece.Box.Streams))
		}
		if all == nil {
			all = make([][]byte, len(p.Listed))
		}
		all[i] = deflate(widths)
	}
	return all
}

func deflate(data []byte) []byte {
	var out bytes.Buffer
	w, _ := flate.NewWriter(&out, flate.BestSpeed) // the level is valid, and a Buffer never fails
	_, _ = w.Write(data)
	_ = w.Close()
	return out.Bytes()
}

// Rejoin has Program cut the tasks of a plan along the pieces that it was made for, if they have been split since.
func (p *Problem) Rejoin(ctx context.Context, plan flow.Shape) error {
	if plan.Layout == p.Layout || len(plan.Widths) != len(p.Inputs) {
		return nil
	}
	stored := slices.Clone(p.stored)
	for i, widths := range plan.Widths {
		if widths == nil {
			continue
		}
		pieces, err := p.formerPieces(ctx, i, widths)
		if err != nil {
			return err
		}
		stored[i] = (&Listing{Pieces: pieces, Scale: 1}).boxes(p.Inputs[i], p.needed(i))
	}
	p.stored, p.Layout, p.rejoined = stored, plan.Layout, plan.Widths
	return nil
}

// formerPieces joins an input's pieces into ones of some widths. They have only their boxes.
func (p *Problem) formerPieces(ctx context.Context, input int, deflated []byte) (former []replica.Piece, _ error) {
	unlike := errs.Corrupt.Errorf("the pieces of %s are not those that the job was planned for: submit it again", p.Inputs[input].Ref())
	widths, needed := bufio.NewReader(flate.NewReader(bytes.NewReader(deflated))), p.needed(input)
	lacking := 0 // streams, of the last piece
	for part, err := range p.Inputs[input].Pieces(ctx, needed.From, needed.To) {
		if err != nil {
			return nil, err
		}
		if lacking == 0 {
			width, err := binary.ReadUvarint(widths)
			if err != nil {
				return nil, unlike
			}
			whole := part.Box
			whole.Streams, lacking = int(width), int(width)
			former = append(former, replica.Piece{Box: whole})
		}
		lacking -= part.Box.Streams
	}
	if _, ended := widths.ReadByte(); ended == nil || lacking != 0 {
		return nil, unlike
	}
	return former, nil
}
