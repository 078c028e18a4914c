package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"sluice/api"
	"sluice/internal/catalog/template"
)

// Collection is the settings of [Records]. Only Name is required.
type Collection struct {
	Name string
	// Index lists the fields that [Records.Find] can search by, under their names in JSON.
	Index []string
	// Approval is how long a workflow that writes a record may wait for a person to approve it. With 0 it needs no approval.
	Approval time.Duration
	// QueueReads has workflows that read one record take turns before their models think, rather than be repaired afterwards.
	// With it, conversations on shared customers repeated 0.4 to 1.4% of their model steps, against 65%. It is off because it tripled
	// the time where most only read, and gateways then learn it. Turn it on for records that a model reads and then changes. See
	// journal/queued-reads.md.
	QueueReads bool
}

// Records is a collection that the cluster keeps. docs/records.md is its guide.
//
// No write may overwrite what has changed since it was read, as by a tool or by another function. Such a write is an error.
type Records[T any] struct{ name string }

// NewRecords declares a collection. Call it before the app is started.
func NewRecords[T any](app *App, c Collection) Records[T] {
	declaration := &api.CollectionDeclaration{Name: c.Name, Index: c.Index, ApprovalMs: c.Approval.Milliseconds()}
	if c.QueueReads {
		declaration.QueueReads = new(true)
	}
	app.declarations = append(app.declarations, &api.Declaration{Kind: &api.Declaration_Collection{Collection: declaration}})
	return Records[T]{c.Name}
}

// Get returns a copy of a record's value, and whether there is such a record.
//
// It is an error if the record has a field's name in another case, since other languages and searches tell the two apart.
func (r Records[T]) Get(ctx context.Context, tx *Tx, key string) (value T, found bool, err error) {
	at := address{r.name, key}
	err = tx.useRecords(ctx, r.name+".Get", true, func() error {
		d, err := tx.fetch(ctx, at, false) // a trigger may have changed even what the run has just written
		if err != nil {
			return err
		}
		tx.locked(func() { tx.noteReading(at, d) })
		if d != noRecord {
			value, err = load[T](at, d)
			found = err == nil
		}
		return err
	})
	return value, found, err
}

// Set writes a whole record. Its value must not be null in JSON, and must come back from JSON as it is.
//
// Set refuses to replace an object that the workflow has read, because T may lack or respell members that nobody meant
// to change. Use [Records.Update], or delete the record first.
func (r Records[T]) Set(ctx context.Context, tx *Tx, key string, value T) error {
	at := address{r.name, key}
	text, err := encodeAs(value)
	if err == nil && string(text) == "null" {
		err = errors.New("it is null: use Delete")
	}
	if err != nil {
		return fmt.Errorf("the new value of %s: %w", at, err)
	}
	return tx.write(ctx, r.name+".Set", at, func(readings []document) (edit, error) {
		for _, read := range readings {
			if read.isObject() {
				return edit{}, api.Errorf(api.Error_INVALID, "%s has been read, and Set would rewrite the members that you have not changed: "+
					`use Update(ctx, tx, key, client.Members{"name": value}), or delete the record first`, at)
			}
			if err := checkReplaceable[T](at, read); err != nil {
				return edit{}, err
			}
		}
		return edit{result: document(text)}, tx.checkUnchanged(ctx, at, readings)
	})
}

// Members are some of a record's members, by their names in JSON.
type Members = map[string]any

// ErrNoRecord is the error of an [Records.Update] whose record does not exist.
var ErrNoRecord = errors.New("there is no such record")

// Update writes the named members of a record. The others stay as they are stored, or stay absent.
//
// It refuses to replace a nested object that has a member which T lacks, or a null that T reads as a zero.
func (r Records[T]) Update(ctx context.Context, tx *Tx, key string, members Members) error {
	at, given := address{r.name, key}, map[string]document{}
	for name, value := range members {
		text, _, err := spellField[T](name, value)
		if err != nil {
			return fmt.Errorf("the new %s of %s: %w", name, at, err)
		}
		given[name] = document(text)
	}
	return tx.write(ctx, r.name+".Update", at, func(readings []document) (edit, error) {
		if expected, found := tx.expectation(at); found {
			if e, err := planUpdate[T](at, given, readings, expected); err == nil && tx.putIf(ctx, at, expected, e.result) {
				e.sent = true
				return e, nil
			}
		}
		now, err := tx.fetch(ctx, at, true)
		if err != nil {
			return edit{}, err
		}
		return planUpdate[T](at, given, readings, now)
	})
}

func planUpdate[T any](at address, given map[string]document, readings []document, now document) (edit, error) {
	switch {
	case now == noRecord:
		return edit{}, fmt.Errorf("%s cannot be updated: %w", at, ErrNoRecord)
	case !now.isObject():
		return edit{}, api.Errorf(api.Error_INVALID, "%s is not an object, so it has no members: use Set", at)
	}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		for _, read := range readings {
			if was, is := read.member(name), now.member(name); !was.equals(is) {
				return edit{}, errOverwrites(at, "its "+name, was, is)
			}
		}
	}
	return edit{result: now.with(given), members: given}, checkUpdate[T](at, now, given)
}

// Delete deletes a record, if there is one.
func (r Records[T]) Delete(ctx context.Context, tx *Tx, key string) error {
	at := address{r.name, key}
	return tx.write(ctx, r.name+".Delete", at, func(readings []document) (edit, error) {
		return edit{result: noRecord}, tx.checkUnchanged(ctx, at, readings)
	})
}

// useRecords runs one operation of a collection.
func (tx *Tx) useRecords(ctx context.Context, operation string, reads bool, body func() error) error {
	if err := tx.hold(ctx, operation, reads); err != nil {
		return err
	}
	defer tx.release()
	err := body()
	tx.locked(func() {
		tx.run.usesRecords = true
		tx.strand.hear(news{source: [3]string{operation}, reason: fmt.Sprint(err)})
	})
	return err
}

// An edit is a write that has passed its checks.
type edit struct {
	result  document
	members map[string]document // nil if it replaces the whole record
	sent    bool                // by putIf
}

// applyTo returns what a reading becomes for the code that has made the edit. Its other members are as old as they were.
func (e edit) applyTo(reading document) document {
	if e.members == nil {
		return e.result
	}
	return reading.with(e.members)
}

// write gives plan the readings on which a write may rest: the function's first, and the workflow's last. Either may be old:
//
//	a function reads a count of 10, and a tool takes 6     it reads 4, and writes its first value less 1
//	a workflow reads a count of 10, and a tool takes 6     it passes 9 to a function, which writes that
func (tx *Tx) write(ctx context.Context, operation string, at address, plan func(readings []document) (edit, error)) error {
	return tx.useRecords(ctx, operation, false, func() error {
		if !template.ProperPath(at.key) || !utf8.ValidString(at.key) {
			return api.Errorf(api.Error_INVALID, `the key %q must be UTF-8, and must not be empty, "." or "..", nor have such a segment`, at.key)
		}
		if err := tx.layer.takeTurn(ctx); err != nil {
			return err
		}
		defer tx.layer.endTurn()
		var first, last document
		var hasFirst, hasLast bool
		var readings []document
		tx.locked(func() {
			if first, hasFirst = tx.firstRead[at]; hasFirst {
				readings = append(readings, first)
			}
			if last, hasLast = tx.readings.last(at); hasLast {
				readings = append(readings, last)
			}
		})
		e, err := plan(slices.Compact(readings))
		var fetched bool
		tx.locked(func() { _, fetched = tx.run.documents[at] })
		if err == nil && !e.sent {
			err = tx.keep(ctx, write{at, e.result})
		}
		if err != nil {
			return err
		}
		tx.locked(func() {
			if hasFirst {
				tx.firstRead[at] = e.applyTo(first)
			}
			if hasLast {
				tx.setReading(at, e.applyTo(last))
			} else if fetched || tx.layer.parent != nil { // a search may overtake a write that is kept back
				tx.run.unseen = append(tx.run.unseen, at.String())
			}
		})
		return nil
	})
}

func (tx *Tx) checkUnchanged(ctx context.Context, at address, readings []document) error {
	for _, read := range readings {
		if now, err := tx.fetch(ctx, at, true); err != nil || !read.equals(now) {
			return cmp.Or(err, errOverwrites(at, "it", read, now))
		}
	}
	return nil
}

func errOverwrites(at address, part string, read, now document) error {
	return api.Errorf(api.Error_INVALID, "this write of %s could undo a change: %s was read as %s, and is now %s. "+
		"Read it and write it in a transactional function of their own", at, part, read.describe(), now.describe())
}
