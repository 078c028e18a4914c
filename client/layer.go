package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"sluice/api"
)

// A layer holds what one function has done, for as long as that can be dropped. The workflow's own layer, which has
// no parent, sends its writes at once. The attempt's lock guards a layer.
type layer struct {
	parent      *layer
	writes      []write // kept back, the oldest first
	submissions []*api.SubmitRequest
	acted       bool          // something has left it that cannot be dropped
	turn        chan struct{} // nil unless the functions of an All share the layer
}

type address struct{ collection, key string }

func (a address) String() string { return a.collection + "/" + a.key }

type write struct {
	address
	document document
}

// anyCollection stands for the collection of a tool that may use all of them, as in api.Tool.
const anyCollection = "*"

func (l *layer) takeTurn(ctx context.Context) error {
	if l.turn == nil {
		return nil
	}
	select {
	case l.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l *layer) endTurn() {
	if l.turn != nil {
		<-l.turn
	}
}

// absorb takes over all but the writes of a function that has succeeded.
func (l *layer) absorb(inner *layer) {
	l.submissions = append(l.submissions, inner.submissions...)
	l.acted = l.acted || inner.acted
}

// put makes a map when it is first needed, since most workflows need few of theirs.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// maxExactWrites lets a loop that updates a running total stay within max_calls.
const maxExactWrites = 32

// withWrite adds a write, in place of those that it makes needless. In a database, a foreign key needs more than the last:
//
//	a function sets an order, and then its line     it updates the order     the line must not come before the order
//
// So there a put replaces only a put that comes right before it. Beyond maxExactWrites, it also replaces one that is not its
// record's first since any delete.
func withWrite(writes []write, w write, inDatabase bool) []write {
	if !inDatabase {
		return append(slices.DeleteFunc(writes, func(old write) bool { return old.address == w.address }), w)
	}
	start := len(writes) // of the puts since the last delete
	for start > 0 && writes[start-1].document != noRecord {
		start--
	}
	puts := writes[start:]
	last := lastWrite(puts, w.address)
	if w.document != noRecord && last >= 0 && (last == len(puts)-1 || len(writes) >= maxExactWrites && lastWrite(puts[:last], w.address) >= 0) {
		writes = slices.Delete(writes, start+last, start+last+1)
	}
	return append(writes, w)
}

// lastWrite returns the index of a record's last write, or -1.
func lastWrite(writes []write, at address) int {
	for i, w := range slices.Backward(writes) {
		if w.address == at {
			return i
		}
	}
	return -1
}

// keptWrites lists the writes to a collection that the layer sees and the gateway does not, the oldest first.
func (l *layer) keptWrites(collection string) []write {
	if l == nil {
		return nil
	}
	writes := l.parent.keptWrites(collection)
	for _, w := range l.writes {
		if w.isIn(collection) {
			writes = append(writes, w)
		}
	}
	return writes
}

func (w write) isIn(collection string) bool {
	return collection == w.collection || collection == anyCollection
}

func (l *layer) keptDocument(at address) (_ document, found bool) {
	for ; l != nil; l = l.parent {
		if i := lastWrite(l.writes, at); i >= 0 {
			return l.writes[i].document, true
		}
	}
	return noRecord, false
}

// keep adds writes to the layer of tx. After an error none of them stands, or else the attempt is over.
func (tx *Tx) keep(ctx context.Context, writes ...write) error {
	if tx.layer.parent != nil {
		tx.locked(func() {
			tx.run.keptBack += uint32(len(writes))
			for _, w := range writes {
				tx.layer.writes = withWrite(tx.layer.writes, w, tx.run.attempt.client.inDatabase.Load())
			}
		})
		return nil
	}
	var calls []*call
	var err error
	if tx.locked(func() { calls, err = tx.run.startWrites(writes) }); err != nil {
		return err
	}
	err = tx.run.awaitWrites(ctx, writes, calls)
	if err != nil && tx.run.attempt.ctx.Err() == nil && slices.ContainsFunc(calls, (*call).mayStand) {
		return tx.run.abortForWrite(err)
	}
	return err
}

// sendAhead sends the writes that are kept back from a collection, which a tool is about to use.
func (tx *Tx) sendAhead(ctx context.Context, collection string) (err error) {
	var writes []write
	var calls []*call
	tx.locked(func() {
		writes = tx.layer.keptWrites(collection)
		for l := tx.layer; l != nil; l = l.parent {
			kept := len(l.writes)
			l.writes = slices.DeleteFunc(l.writes, func(w write) bool { return w.isIn(collection) })
			l.acted = l.acted || len(l.writes) < kept
		}
		calls, err = tx.run.startWrites(writes)
	})
	if err != nil {
		return err
	}
	if err := tx.run.awaitWrites(ctx, writes, calls); err != nil {
		return tx.run.abortForWrite(err)
	}
	return nil
}

// startWrites is called with the attempt's lock held.
func (r *run) startWrites(writes []write) (calls []*call, err error) {
	if err := r.usable(); err != nil {
		return nil, err
	}
	for _, w := range writes {
		key, _ := json.Marshal(w.key) // a string always has JSON
		sig := signature{w.collection + ".put", fmt.Sprintf(`{"key":%s,"value":%s}`, key, w.document)}
		if w.document == noRecord {
			sig = signature{w.collection + ".delete", fmt.Sprintf(`{"key":%s}`, key)}
		}
		c := r.newCall(sig)
		r.start(c)
		r.learn(w.address, w.document, c)
		calls = append(calls, c)
	}
	return calls, nil
}

// awaitWrites returns the first failure, once all have been answered or the attempt is over.
func (r *run) awaitWrites(ctx context.Context, writes []write, calls []*call) (failure error) {
	for i, c := range calls {
		if err := r.await(ctx, c); err != nil {
			return err
		}
		if _, err := c.result(); err != nil {
			failure = cmp.Or(failure, err)
			r.attempt.mu.Lock()
			delete(r.documents, writes[i].address)
			r.attempt.mu.Unlock()
		}
	}
	return failure
}

func (r *run) abortForWrite(failure error) error {
	return r.attempt.giveUp(fmt.Errorf("a function's record could not be written: %w", failure))
}
