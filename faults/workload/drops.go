package workload

import (
	"context"
	"errors"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// shift moves a version that nobody else would, so after an attempt in doubt it may find that done.
func (a *actor) shift(kind history.Kind, ref client.Ref, call func(context.Context, string) (client.Dropped, error)) {
	unsure := false
	_ = a.settle(history.Op{Kind: kind, Ref: ref}, func(*history.Op) error { // the record has the error
		_, err := call(a.life, ref.String())
		if unsure && errors.Is(err, errs.NotFound) {
			return nil
		}
		unsure = true
		return err
	})
}

// drop removes something that exists. It passes over the trash, so the files must go.
func (a *actor) drop(ref client.Ref) {
	a.stock.remove(ref)
	a.shift(history.Drop, ref, a.c.Purge)
}

// dropResult drops as users do. A result has no trash, so its files must go.
func (a *actor) dropResult(ref client.Ref) {
	a.stock.remove(ref)
	a.shift(history.Drop, ref, a.c.Drop)
}

// dropThroughTrash drops a recording, and purges it a while later.
func (a *actor) dropThroughTrash(ref client.Ref) {
	a.stock.remove(ref)
	a.trash(ref)
	a.shift(history.Purge, ref, a.c.Purge)
}

// dropAndUndrop leaves a recording in the trash for a while. Others go on asking for it.
func (a *actor) dropAndUndrop(ref client.Ref) {
	a.trash(ref)
	a.shift(history.Undrop, ref, a.c.Undrop)
	a.inspect(ref)
}

func (a *actor) trash(ref client.Ref) {
	a.shift(history.Drop, ref, a.c.Drop)
	a.inspect(ref)
	sleep.For(a.life, a.upTo(4*a.Think))
}
