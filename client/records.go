package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"sluice/api"
)

// searchPage is the most records that one call finds.
const searchPage = 1000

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
// Any function that takes a [Tx] can use it. A write joins the workflow at once, so it commits unless the workflow fails.
type Records[T any] struct {
	name  string
	index []string
}

// NewRecords declares a collection. Call it before the app is started.
func NewRecords[T any](app *App, c Collection) Records[T] {
	declaration := &api.CollectionDeclaration{Name: c.Name, Index: c.Index, ApprovalMs: c.Approval.Milliseconds()}
	if c.QueueReads {
		declaration.QueueReads = new(true)
	}
	app.declarations = append(app.declarations, &api.Declaration{Kind: &api.Declaration_Collection{Collection: declaration}})
	return Records[T]{c.Name, slices.Clone(c.Index)}
}

// Get returns a record's value, and whether there is such a record.
func (r Records[T]) Get(ctx context.Context, tx *Tx, key string) (value T, found bool, err error) {
	since := tx.callCount()
	stored, err := Call[*document[T]](ctx, tx, r.name+".get", Args{"key": key})
	if stored == nil || err != nil {
		return value, false, err
	}
	tx.noteDocument(r.name+"/"+key, stored.text, since)
	return stored.value, true, nil
}

// A document is a record's value, with the JSON that it was decoded from.
type document[T any] struct {
	value T
	text  []byte
}

func (d *document[T]) UnmarshalJSON(text []byte) error {
	d.text = bytes.Clone(text)
	return decode(text, &d.value)
}

// seenDocument is the JSON of a record, or nil if it has been deleted. It allows for the run's calls before the index since.
type seenDocument struct {
	text  []byte
	since int
}

func (tx *Tx) callCount() int {
	tx.attempt.mu.Lock()
	defer tx.attempt.mu.Unlock()
	return len(tx.calls)
}

func (tx *Tx) noteDocument(resource string, text []byte, since int) {
	tx.attempt.mu.Lock()
	defer tx.attempt.mu.Unlock()
	if tx.documents == nil {
		tx.documents = map[string]seenDocument{}
	}
	tx.documents[resource] = seenDocument{text, since}
}

// document returns a record's JSON as the run last saw it, and whether a tool may have changed it since.
func (tx *Tx) document(collection, key string) (text []byte, mayBeOutdated bool) {
	tx.attempt.mu.Lock()
	defer tx.attempt.mu.Unlock()
	seen := tx.documents[collection+"/"+key]
	return seen.text, seen.text != nil && slices.ContainsFunc(tx.calls[seen.since:], func(c *call) bool {
		changed := tx.collectionChangedBy(c)
		return changed == collection || changed == "*"
	})
}

// collectionChangedBy returns the collection whose records a configured tool may have changed, or "*" for a SQL statement.
func (tx *Tx) collectionChangedBy(c *call) string {
	listed := tx.attempt.client.tools[c.tool]
	if !c.mayStand() || listed.GetTier() == "read" {
		return ""
	}
	return cmp.Or(c.answer.GetCollection(), listed.GetCollection())
}

// callsThatASearchSees counts the calls before the run's first SQL statement.
func (tx *Tx) callsThatASearchSees() int {
	tx.attempt.mu.Lock()
	defer tx.attempt.mu.Unlock()
	if first := slices.IndexFunc(tx.calls, func(c *call) bool { return tx.collectionChangedBy(c) == "*" }); first >= 0 {
		return first
	}
	return len(tx.calls)
}

// stored returns the JSON of a record that the run has read. An old copy's unknown members would undo a tool's add to one of them.
func (r Records[T]) stored(ctx context.Context, tx *Tx, key string) ([]byte, error) {
	text, mayBeOutdated := tx.document(r.name, key)
	if !mayBeOutdated {
		return text, nil
	}
	fresh, err := Call[*document[json.RawMessage]](ctx, tx, r.name+".get", Args{"key": key})
	if fresh == nil || err != nil {
		return nil, err
	}
	return fresh.text, nil
}

// Set adds or replaces a record. Its value must not be null in JSON, and must come back from JSON as it is.
//
// If the run has read the record, the members that T does not have are kept, and fields with no tag keep their stored names.
// It is an error to change a nested object that has a member which T lacks, or to write back the zero value that a null was read as.
func (r Records[T]) Set(ctx context.Context, tx *Tx, key string, value T) error {
	resource := r.name + "/" + key
	stored, err := r.stored(ctx, tx, key)
	if err != nil {
		return err
	}
	since := tx.callCount()
	text, err := encodeAs(value)
	if err == nil && stored != nil {
		next := text
		if text, err = withUnknownMembers[T](stored, next, resource); err == nil {
			err = checkIndexed(r.index, next, text)
		}
	}
	if err != nil {
		return fmt.Errorf("the new value of %s: %w", resource, err)
	}
	_, err = Call[any](ctx, tx, r.name+".put", Args{"key": key, "value": json.RawMessage(text)})
	if err == nil && stored != nil {
		tx.noteDocument(resource, text, since)
	}
	return err
}

// Delete deletes a record, if there is one.
func (r Records[T]) Delete(ctx context.Context, tx *Tx, key string) error {
	_, err := Call[any](ctx, tx, r.name+".delete", Args{"key": key})
	if err == nil {
		tx.noteDocument(r.name+"/"+key, nil, 0)
	}
	return err
}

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
	if s.Limit < 0 {
		return nil, fmt.Errorf("sluice: the limit of a search of %s is %d", r.name, s.Limit)
	}
	switch s.Equals.(type) {
	case time.Time, *time.Time:
		return nil, fmt.Errorf("sluice: %s cannot be searched for a time, since an equal one may be stored in another zone: "+
			"index an integer, such as a timestamp, or search for the stored string", r.name)
	}
	if s.Field != "" {
		if s.Equals, err = asStored[T](s.Field, s.Equals); err != nil {
			return nil, fmt.Errorf("sluice: a search of %s: %w", r.name, err)
		}
	}
	for page := s; ; page.After = found[len(found)-1].Key {
		page.Limit = searchPage
		if s.Limit > 0 {
			page.Limit = min(searchPage, s.Limit-len(found))
		}
		since := tx.callsThatASearchSees()
		records, err := Call[[]Record[document[T]]](ctx, tx, r.name+".find", page)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			tx.noteDocument(r.name+"/"+record.Key, record.Value.text, since)
			found = append(found, Record[T]{record.Key, record.Value.value})
		}
		if len(records) < page.Limit || len(found) == s.Limit {
			return found, nil
		}
	}
}

// asStored returns a field's value as Set stores it, which the field's tag may change. It is an error if Set leaves it out.
func asStored[T any](name string, value any) (any, error) {
	t := reflect.TypeFor[T]()
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct || marshalsItself(reflect.New(t).Elem()) {
		return value, nil
	}
	fields := slices.DeleteFunc(jsonFields(reflect.Zero(t), nil), func(f jsonField) bool { return f.name != name })
	if len(fields) == 0 {
		return nil, fmt.Errorf("%v has no field named %q in JSON: use the name in the field's tag, or add the field", t, name)
	}
	field := slices.MinFunc(fields, func(a, b jsonField) int { return cmp.Compare(a.depth, b.depth) }).declared
	_, options, _ := strings.Cut(field.Tag.Get("json"), ",")
	if options == "" || value == nil {
		return value, nil
	}
	tag := reflect.StructTag(`json:"Value,` + options + `"`)
	alone := reflect.New(reflect.StructOf([]reflect.StructField{{Name: "Value", Type: field.Type, Tag: tag}}))
	text, err := encode(value)
	if err != nil {
		return nil, err
	}
	// The value may be given as the field has it, or as it is stored. Any other can only be that of another worker's type.
	if decode(text, alone.Elem().Field(0).Addr().Interface()) != nil && decode(fmt.Appendf(nil, `{"Value":%s}`, text), alone.Interface()) != nil {
		return value, nil
	}
	if text, err = json.Marshal(alone.Interface()); err != nil {
		return nil, err
	}
	var stored struct{ Value json.RawMessage }
	if err := json.Unmarshal(text, &stored); err != nil || stored.Value == nil {
		return nil, cmp.Or(err, fmt.Errorf("a record whose %s is %#v is stored without that field, and would not be found: "+
			"take omitempty and omitzero out of its tag and set those records again, or find all and filter them", name, value))
	}
	if !slices.Contains(strings.Split(options, ","), "string") {
		return value, nil
	}
	return stored.Value, nil
}
