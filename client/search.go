package client

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
)

// searchPage is the most records that one call finds.
const searchPage = 1000

// Search says which records to find. The zero Search finds them all.
type Search struct {
	Field  string `json:"field,omitempty"`  // an indexed field, which must have
	Equals any    `json:"equals,omitempty"` // this string, integer or boolean
	Prefix string `json:"prefix"`           // of their keys
	After  string `json:"after"`            // only keys that come after this
	Limit  int    `json:"limit"`            // 0 for none
}

// Record is one that a search has found.
type Record[T any] struct {
	Key   string `json:"key"`
	Value T      `json:"value"`
}

// Find returns records in the order of their keys, with the workflow's own writes.
// If another workflow changes the result before this one commits, even by adding a record, this one is repaired.
func (r Records[T]) Find(ctx context.Context, tx *Tx, s Search) (found []Record[T], err error) {
	equals, err := spellSearch[T](s)
	if err != nil {
		return nil, fmt.Errorf("sluice: a search of %s: %w", r.name, err)
	}
	if s.Equals != nil {
		s.Equals = equals
	}
	err = tx.useRecords(ctx, r.name+".Find", true, func() error {
		hits, err := tx.search(ctx, r.name, s, document(equals))
		if err != nil {
			return err
		}
		keys := slices.Sorted(maps.Keys(hits))
		if s.Limit > 0 {
			keys = keys[:min(len(keys), s.Limit)]
		}
		for _, key := range keys {
			at := address{r.name, key}
			tx.locked(func() { tx.noteReading(at, hits[key]) })
			value, err := load[T](at, hits[key])
			if err != nil {
				return err
			}
			found = append(found, Record[T]{key, value})
		}
		tx.locked(func() {
			tx.strand.hear(news{source: [3]string{"search", r.name, fmt.Sprint(s)}, value: fmt.Sprintf("%q", keys)})
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// spellSearch checks a search, and returns the value that it looks for as that is stored.
func spellSearch[T any](s Search) (json.RawMessage, error) {
	switch s.Equals.(type) {
	case time.Time, *time.Time:
		return nil, fmt.Errorf("%s cannot be searched for a time, since an equal one may be stored in another zone: "+
			"index an integer, such as a timestamp, or search for the stored string", s.Field)
	}
	if s.Limit < 0 {
		return nil, fmt.Errorf("its limit is %d", s.Limit)
	}
	if s.Field == "" {
		return encode(s.Equals)
	}
	text, omitted, err := spellField[T](s.Field, s.Equals)
	if omitted {
		return nil, fmt.Errorf("a record whose %s is %#v is stored without that field, and would not be found: "+
			"take omitempty and omitzero out of its tag and update those records, or find all and filter them", s.Field, s.Equals)
	}
	return text, err
}

// search returns what the gateway finds, as changed by the writes that are kept back. That may be more than the limit.
func (tx *Tx) search(ctx context.Context, collection string, s Search, equals document) (map[string]document, error) {
	var kept []write
	tx.locked(func() { kept = tx.layer.keptWrites(collection) })
	hits := map[string]document{}
	wanted := min(s.Limit, math.MaxInt-len(kept)) + len(kept) // each of those may take one record out
	for page := s; s.Limit == 0 || len(hits) < wanted; {
		if page.Limit = searchPage; s.Limit > 0 {
			page.Limit = min(searchPage, wanted-len(hits))
		}
		c, err := tx.run.ask(ctx, collection+".find", page)
		if err != nil {
			return nil, err
		}
		var rows []Record[string]
		for _, row := range gjson.Parse(c.answer.ValueJson).ForEach { // each value is validated as it is loaded
			rows = append(rows, Record[string]{strings.Clone(row.Get("key").Str), row.Get("value").Raw})
		}
		tx.locked(func() {
			for _, row := range rows {
				hits[row.Key], page.After = document(row.Value), row.Key
				tx.run.learn(address{collection, row.Key}, hits[row.Key], c)
			}
		})
		if len(rows) < page.Limit {
			break
		}
	}
	for _, w := range kept {
		delete(hits, w.key)
		inRange := strings.HasPrefix(w.key, s.Prefix) && w.key > s.After
		if inRange && w.document != noRecord && (s.Field == "" || w.document.member(s.Field).equals(equals)) {
			hits[w.key] = w.document
		}
	}
	return hits, nil
}
