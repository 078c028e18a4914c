package client

import (
	"context"
	"errors"
	"runtime/debug"
	"slices"
	"sync"
)

// Transactional runs fn whole or not at all. If fn returns an error, its writes of records and its submissions are dropped,
// and the caller may go on. But if fn has changed something through a tool, its error ends the workflow, whoever ignores it.
//
// fn must use the Tx that it is given. Its writes go ahead of any tool that may use their collection, and then count as such a change.
func Transactional(ctx context.Context, tx *Tx, fn func(context.Context, *Tx) error) error {
	const name = "a transactional function"
	return tx.whole(ctx, name, func(l *layer, read *readings) error {
		return (&Tx{run: tx.run, owner: name, layer: l, strand: tx.strand, readings: read}).enter(ctx, fn)
	})
}

// All runs functions side by side, each on a goroutine and with a Tx of its own, and waits for all of them. It returns their
// errors, joined. If any fails, they fail as one [Transactional] function does.
//
// Their calls and steps run at once. Their transactional functions and their writes of records take turns.
func All(ctx context.Context, tx *Tx, fns ...func(context.Context, *Tx) error) error {
	return tx.whole(ctx, "client.All", func(l *layer, read *readings) error {
		l.turn = make(chan struct{}, 1)
		var strands []*strand
		tx.locked(func() { strands = tx.strand.fork(len(fns)) })
		errs, own := make([]error, len(fns)), slices.Repeat([]readings{{caller: read}}, len(fns))
		var group sync.WaitGroup
		for i, fn := range fns {
			group.Go(func() {
				defer func() {
					if p := recover(); p != nil {
						errs[i] = &PanicError{Value: p, Stack: debug.Stack()}
						tx.locked(func() { tx.run.fail(errs[i]) })
					}
				}()
				errs[i] = errNoReturn
				errs[i] = (&Tx{run: tx.run, owner: "a function of client.All", layer: l, strand: strands[i], readings: &own[i]}).enter(ctx, fn)
			})
		}
		group.Wait()
		tx.locked(func() {
			tx.strand.join(strands)
			for i := range own {
				read.learn(&own[i])
			}
		})
		if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) == 1 {
			return errs[0]
		}
		return errors.Join(errs...)
	})
}

// enter gives a new Tx to its function.
func (tx *Tx) enter(ctx context.Context, fn func(context.Context, *Tx) error) (err error) {
	err = errNoReturn
	defer func() { tx.end(err) }()
	return fn(ctx, tx)
}

// whole gives body a layer, which joins that of tx if body succeeds, and is dropped otherwise.
func (tx *Tx) whole(ctx context.Context, name string, body func(*layer, *readings) error) (err error) {
	if err := tx.hold(ctx, name, false); err != nil {
		return err
	}
	defer tx.release()
	if err := tx.layer.takeTurn(ctx); err != nil {
		return err
	}
	defer tx.layer.endTurn()
	inner, read := &layer{parent: tx.layer}, &readings{caller: tx.readings}
	defer tx.locked(func() {
		if err != nil && inner.acted {
			tx.run.fail(err)
		} else if err != nil {
			tx.keepReadings(read)
		}
	})
	err = errNoReturn
	if err = body(inner, read); err != nil {
		return err
	}
	if err = tx.keep(ctx, inner.writes...); err == nil {
		tx.locked(func() {
			tx.layer.absorb(inner)
			tx.readings.learn(read)
		})
	}
	return err
}
