package client

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/jsonvalue"
)

// A document is the JSON of a record, or of one of its members.
type document string

const noRecord document = ""

func (d document) isObject() bool { return gjson.Parse(string(d)).IsObject() }

func (d document) equals(other document) bool {
	return (d == noRecord) == (other == noRecord) && jsonvalue.Equal(d, other)
}

func (d document) describe() string {
	if d == noRecord {
		return "absent"
	}
	return fmt.Sprintf("%.80s", d)
}

func (d document) member(name string) (found document) {
	for key, value := range gjson.Parse(string(d)).ForEach {
		if key.Str == name {
			found = document(value.Raw)
		}
	}
	return found
}

// with replaces or adds members of an object. The others keep their text and their order.
func (d document) with(members map[string]document) document {
	var parts []string
	left := maps.Clone(members)
	for key, value := range gjson.Parse(string(d)).ForEach {
		member, isNamed := members[key.Str]
		if !isNamed {
			member = document(value.Raw)
		}
		parts = append(parts, key.Raw+":"+string(member))
		delete(left, key.Str)
	}
	for _, name := range slices.Sorted(maps.Keys(left)) {
		quoted, _ := json.Marshal(name) // a string always has JSON
		parts = append(parts, string(quoted)+":"+string(left[name]))
	}
	return document("{" + strings.Join(parts, ",") + "}")
}

// A knownDocument is a record as the gateway has it, after so many of the run's calls.
type knownDocument struct {
	document   document
	afterCalls int
}

// learn notes what a call has read or written. It is called with the attempt's lock held, as are known and noteChange.
func (r *run) learn(at address, d document, by *call) {
	if int(by.index) >= r.documents[at].afterCalls {
		put(&r.documents, at, knownDocument{d, int(by.index) + 1})
	}
}

// known returns a record as the gateway has it, unless the run has not seen it since a tool may have changed it.
func (r *run) known(at address) (_ document, found bool) {
	k, found := r.documents[at]
	return k.document, found && k.afterCalls > max(r.changedAfter[at.collection], r.changedAfter[anyCollection])
}

// noteChange notes that the newest call may change any record of a collection.
func (r *run) noteChange(collection string) { put(&r.changedAfter, collection, len(r.calls)) }

// reliedOn lists what the run has taken its tools to do with records, so that the gateway can correct an old list of tools.
func (r *run) reliedOn() (tools []*api.Tool) {
	if !r.usesRecords {
		return nil
	}
	for _, c := range r.calls {
		if !isCollectionTool(c.tool) && !slices.ContainsFunc(tools, func(t *api.Tool) bool { return t.Name == c.tool }) {
			tools = append(tools, &api.Tool{Name: c.tool, Tier: r.tools[c.tool].GetTier(), Collection: r.tools[c.tool].GetCollection()})
		}
	}
	return tools
}

// ask calls one of the tools of a collection. The writes that are kept back stay so.
func (r *run) ask(ctx context.Context, tool string, arguments any) (*call, error) {
	text, err := encode(arguments)
	if err != nil {
		return nil, fmt.Errorf("the arguments of %s: %w", tool, err)
	}
	return r.askWith(ctx, signature{tool, string(text)})
}

func (r *run) askWith(ctx context.Context, sig signature) (c *call, err error) {
	c = r.newCall(sig)
	r.attempt.mu.Lock()
	if err = r.usable(); err == nil {
		r.start(c)
	}
	r.attempt.mu.Unlock()
	if err == nil {
		err = r.await(ctx, c)
	}
	if err == nil {
		_, err = c.result()
	}
	return c, err
}

// fetch returns a record as tx sees it. With trustKnown it asks the gateway only if the run does not know the answer.
func (tx *Tx) fetch(ctx context.Context, at address, trustKnown bool) (d document, err error) {
	var found bool
	tx.locked(func() {
		if d, found = tx.layer.keptDocument(at); !found && trustKnown {
			d, found = tx.run.known(at)
		}
	})
	if found {
		return d, nil
	}
	c, err := tx.run.ask(ctx, at.collection+".get", Args{"key": at.key})
	if err != nil {
		return noRecord, err
	}
	d = documentIn(c)
	tx.locked(func() { tx.run.learn(at, d, c) })
	return d, nil
}

// expectation returns a record as it was before a tool that may have changed it, if a write may rest on that and go at once.
// Such a write cannot be dropped, so it is only for code whose error would end the workflow anyway. Nor may it overtake another.
func (tx *Tx) expectation(at address) (d document, found bool) {
	tx.locked(func() {
		var isCurrent bool
		d, isCurrent = tx.run.known(at)
		found = d != noRecord && !isCurrent && (tx.layer.parent == nil || tx.layer.acted) && len(tx.layer.keptWrites(anyCollection)) == 0
	})
	return d, found
}

// putIf reports whether the record was as expected, and has been written. That spares reading it first.
// The call also fails if the two documents together are too large.
func (tx *Tx) putIf(ctx context.Context, at address, expected, d document) bool {
	key, _ := json.Marshal(at.key) // a string always has JSON
	c, err := tx.run.askWith(ctx, signature{at.collection + ".put", fmt.Sprintf(`{"expect":%s,"key":%s,"value":%s}`, expected, key, d)})
	if _, refused := err.(*RefusedError); refused {
		d = documentIn(c)
	} else if err != nil {
		return false
	}
	tx.locked(func() { tx.run.learn(at, d, c) })
	return err == nil
}

func documentIn(c *call) document {
	if c.answer.ValueJson == "null" {
		return noRecord
	}
	return document(c.answer.ValueJson)
}

// noteReading notes that the code of tx is about to see a record. It is called with the attempt's lock held.
func (tx *Tx) noteReading(at address, d document) {
	if _, again := tx.firstRead[at]; !again {
		put(&tx.firstRead, at, d)
	}
	tx.setReading(at, d)
	tx.strand.hear(news{source: [3]string{"record", at.collection, at.key}, value: string(d)})
}
