package txn

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/resources"
	"sluice/internal/txn/search"
)

// embeddedCollection is the one that scripts can embed.
const embeddedCollection = "kept"

func (w *world) embed(a arguments) {
	w.settings.Embedded = []*wire.EmbeddedCollection{{Name: embeddedCollection, IndexedFields: a.words}}
	command := w.configureCommand(arguments{})
	command.GetConfigure().Request.Text = fmt.Sprint("indexes ", a.words)
	w.log(1, command, nil)
	w.version = w.machine.configurationVersion()
}

// fill commits many records with one value.
func (w *world) fill(a arguments) {
	f := w.flow("filler")
	for i := range w.number(a.words[0]) {
		f.use(fmt.Sprintf("%s/%05d", embeddedCollection, i), &wire.Op{Kind: wire.Op_PUT, Value: []byte(a.words[1])}, false)
	}
	f.seal(0)
}

// describeEmbedded says of an access what a gateway would, under the configuration that it has heard of.
func (f *flow) describeEmbedded(a *wire.Access, op *wire.Op) {
	if a.Embedded = resources.Root(a.Base.Resource) == embeddedCollection; !a.Embedded {
		return
	}
	for _, field := range f.settings.Embedded[0].IndexedFields {
		if term := search.TermOf(op.Value, field); term != "" {
			a.IndexKeys = append(a.IndexKeys, search.IndexKey(embeddedCollection, term))
		}
	}
}

func (f *flow) find(a arguments) {
	s := &wire.Search{Collection: embeddedCollection, Prefix: a.named["prefix"], Limit: uint32(cmp.Or(f.number(a.named["limit"]), 10))}
	for field, value := range a.named {
		if field != "prefix" && field != "limit" {
			s.Term = search.Term(field, gjson.Parse(value))
		}
	}
	reply := f.query(&wire.Query{Body: &wire.Query_Search{Search: s}})
	if reply.Position == 0 {
		f.say("waits for the index")
		return
	}
	for _, b := range reply.Bases {
		f.bases[b.Resource], s.Keys = b, append(s.Keys, strings.TrimPrefix(b.Resource, embeddedCollection+"/"))
		f.use(b.Resource, &wire.Op{Kind: wire.Op_GET}, false)
	}
	f.run.Searches = append(f.run.Searches, s)
	f.say("finds %v", s.Keys)
}

// replaySearches makes a committed seal's searches on what the commits before it have left, without any index.
func (w *world) replaySearches(name string, seal *wire.Seal) {
	for _, s := range seal.Searches {
		var keys []string
		for _, resource := range slices.Sorted(maps.Keys(w.serial)) {
			key, ok := strings.CutPrefix(resource, embeddedCollection+"/")
			if ok && search.Covers(s, key) && search.Matches(s, w.serial[resource]) && len(keys) < int(s.Limit) {
				keys = append(keys, key)
			}
		}
		if !slices.Equal(keys, s.Keys) {
			w.t.Fatalf("%s committed %v, but in serial order it finds %v", name, s, keys)
		}
	}
}

func TestARepairClaimsARangeAndNotTheRecordsInIt(t *testing.T) {
	w := newWorld(t)
	w.playSeam("embed room", "a: put kept/1 1", "a: seal", "b: find", "c: put kept/2 2", "c: seal", "b: seal")
	if claimed := w.machine.claims.Of(w.machine.attempts.Branches("b")[0]); len(claimed) != 1 || claimed[0] != "kept" {
		t.Errorf("it claims %q", claimed)
	}
	if got := w.playSeam("d: put kept/1 3", "d: seal"); !strings.Contains(got, "d: waits for b") {
		t.Errorf("a writer of a record that it has found:\n%s", got)
	}
}
