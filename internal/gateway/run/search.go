package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/record"
	"sluice/internal/txn/search"
)

// A search is answered from a listing of the committed records, with the run's own writes laid over it.
//
// A listing of embedded records has only keys. Their values are ordinary bases, and the seal reads each of them.
// A listing from PostgreSQL has the values too, and the database makes it again when it decides the commit.
// There a write may do more than it says, so the database also makes the search in its place among the writes (searchInPlace).

// indexPollEvery is how often a search asks whether its index has been built.
const indexPollEvery = 100 * time.Millisecond

// listing is the committed records that a search found.
type listing struct {
	*wire.Search
	tooLarge *api.Error // unless nil, Search has been cut to the first records, which are too large already
	// From PostgreSQL:
	scan      *catalog.Call
	result    *wire.Result
	documents map[string][]byte
	omitted   []string // the keys whose documents it lacks
}

// listingName tells the listings of an attempt apart.
type listingName struct {
	collection, prefix, term, after string
	limit                           uint32
}

func nameOfListing(s *wire.Search) listingName {
	return listingName{s.Collection, s.Prefix, s.Term, s.After, s.Limit}
}

// searchView is what a run's earlier calls make of a search.
type searchView struct {
	*catalog.Records
	query   *wire.Search          // of the listing that it needs, which is
	listing *listing              // this, or nil
	written map[string][]*wire.Op // by key
}

// view asks for one more record for each that the run has written. Otherwise a run that
// deletes the first order, and then looks for the first order, would be told that there is none.
func (t *Attempt) view(c *Call) searchView {
	v := searchView{Records: c.Tool.Searches, query: wire.Copy(c.Search), written: map[string][]*wire.Op{}}
	for _, earlier := range t.calls[:c.index] {
		if !earlier.stands() || earlier.Op == nil || !record.Writes(earlier.Op) {
			continue
		}
		if key, ok := strings.CutPrefix(earlier.Resources[0], v.Name+"/"); ok && search.Covers(c.Search, key) {
			v.written[key] = append(v.written[key], earlier.Op)
		}
	}
	v.query.Limit += uint32(len(v.written))
	isNeeded := func(key string) bool { return !slices.ContainsFunc(v.written[key], replaces) }
	if l := t.listings[nameOfListing(v.query)]; l != nil && !slices.ContainsFunc(l.omitted, isNeeded) {
		v.listing = l
	}
	return v
}

// hasShrunk reports whether a listing was cut short at records that are no longer too large, and so must be made again.
func (t *Attempt) hasShrunk(l *listing) bool {
	if l.tooLarge == nil {
		return false
	}
	size := 0
	for _, key := range l.Keys {
		if b := t.bases[l.Collection+"/"+key]; b != nil {
			size += len(b.Value)
		}
	}
	return size <= search.MaxBytes
}

func replaces(op *wire.Op) bool { return op.Kind == wire.Op_PUT || op.Kind == wire.Op_DELETE }

// replaced returns the keys, in order, whose committed values the result cannot show. They do not count towards a listing's size.
func (v searchView) replaced() (keys []string) {
	for key, ops := range v.written {
		if slices.ContainsFunc(ops, replaces) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// candidates returns the keys that may be in the result, in order.
func (v searchView) candidates() []string {
	keys := slices.Clone(v.listing.Keys)
	for key, ops := range v.written {
		if v.query.Term == "" || slices.ContainsFunc(ops, replaces) { // an add changes no indexed field
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// reads returns the embedded records on whose committed values the result depends.
func (v searchView) reads() (resources []string) {
	for _, key := range v.candidates() {
		if v.Embedded() && !slices.ContainsFunc(v.written[key], replaces) {
			resources = append(resources, v.Name+"/"+key)
		}
	}
	return resources
}

func (t *Attempt) missingBases(v searchView) []string {
	return slices.DeleteFunc(v.reads(), func(resource string) bool { return t.bases[resource] != nil })
}

// statementBefore returns an earlier SQL statement of the run that may change what a search finds, or nil.
// The statement is held until the commit, and the database checks the search before any of the run's writes:
//
//	a statement gives Ada's order to Bob     a search still finds it among hers     the run writes that old value back
//
// Neither a statement's resources nor its text can clear it, since a trigger, a view or a function may write to any table.
// Nor can touches_records = false, since a setting or a role changes which rows a search sees.
func (t *Attempt) statementBefore(c *Call) *Call {
	if c.Tool.Searches.Embedded() {
		return nil
	}
	for _, earlier := range t.calls[:c.index] {
		if earlier.writesToDeciderOf(c) && earlier.Op == nil && earlier.Tool.InLane() && !earlier.Tool.OnlyNotifies() {
			return earlier
		}
	}
	return nil
}

// evaluateSearch answers with a list of keys and their values.
func (t *Attempt) evaluateSearch(c *Call) (*api.Answer, need) {
	if statement := t.statementBefore(c); statement != nil {
		return failed(api.Errorf(api.Error_INVALID, "%s cannot see the effect of call %d, %s, a SQL statement that is held until the commit: "+
			"search before that call, or read the records by their keys", c.Tool.Name, statement.index, statement.Tool.Name)), needNothing
	}
	v := t.view(c)
	if v.listing == nil || t.hasShrunk(v.listing) || len(t.missingBases(v)) > 0 {
		return nil, needListing
	}
	if v.listing.tooLarge != nil {
		return unfit(v.listing.tooLarge), needNothing
	}
	result := []byte{'['}
	t.eachFound(c, v, func(key string, document []byte) {
		result = template.AppendString(append(result, `{"key":`...), key)
		result = fmt.Appendf(result, `,"value":%s},`, document)
	})
	if len(result) > 2*search.MaxBytes {
		return unfit(api.Errorf(api.Error_TOO_LARGE, "%s finds %d bytes: ask for fewer records at a time", c.Tool.Name, len(result))), needNothing
	}
	return ok(append(bytes.TrimSuffix(result, []byte(",")), ']')), needNothing
}

// eachFound visits the records of a search's answer, in order.
//
// It filters the records again, because their values may be from another moment than the listing.
// If that drops one, the listing or the value is stale, and the run cannot commit on the short result.
func (t *Attempt) eachFound(c *Call, v searchView, visit func(key string, document []byte)) {
	found := uint32(0)
	for _, key := range v.candidates() {
		document := v.listing.documents[key]
		if b := t.bases[v.Name+"/"+key]; b != nil && v.Embedded() {
			document = b.Value
		}
		if ops := v.written[key]; len(ops) > 0 {
			document, _ = record.Replay(document, ops)
			document = v.Document(document)
		}
		if !search.Matches(c.Search, document) || found == c.Search.Limit {
			continue
		}
		visit(key, document)
		found++
	}
}

// list gets what evaluateSearch lacks.
func (t *Attempt) list(ctx context.Context, c *Call) error {
	v := t.view(c)
	switch {
	case v.listing != nil && !t.hasShrunk(v.listing):
		return t.loadEmbedded(ctx, t.missingBases(v))
	case v.Embedded():
		return t.listEmbedded(ctx, v.query, v.replaced())
	}
	err := t.listInDatabase(ctx, c, v.query, nil)
	if _, failed := errors.AsType[readFailure](err); failed && v.replaced() != nil { // it may fit without those
		return t.listInDatabase(ctx, c, v.query, v.replaced())
	}
	return err
}

func (t *Attempt) keepListing(l *listing) {
	if t.listings == nil {
		t.listings = map[listingName]*listing{}
	}
	t.listings[nameOfListing(l.Search)] = l
}

func (t *Attempt) listEmbedded(ctx context.Context, query *wire.Search, replaced []string) error {
	question := func() *wire.Query {
		asked := wire.Copy(query)
		asked.Replaced = replaced
		return &wire.Query{Body: &wire.Query_Search{Search: asked}}
	}
	reply, err := t.ask(ctx, t.unlessDecided(question()))
	for err == nil && reply.Position == 0 {
		t.unlocked(func() { err = t.runner.Relay.Sleep(ctx, indexPollEvery) })
		if err != nil {
			return unavailable(err)
		}
		reply, err = t.log(ctx, &wire.Command{Body: &wire.Command_Query{Query: question()}}) // so that its deadline ends the wait
	}
	if err != nil && len(reply.GetBases()) == 0 {
		return err
	}
	for _, b := range reply.Bases {
		query.Keys = append(query.Keys, b.Resource[len(query.Collection)+1:])
		if len(b.Value) == 0 { // it is among those replaced
			continue
		}
		if had := t.bases[b.Resource]; had == nil || !t.pinned() && !bytes.Equal(had.Value, b.Value) && had.Position < b.Position {
			t.bases[b.Resource] = &base{Base: b}
		}
	}
	t.keepListing(&listing{Search: query, tooLarge: reply.Error})
	if reply.Error != nil { // it is kept under the limit that was asked for
		query.Limit = uint32(len(query.Keys))
	}
	return nil
}

// loadEmbedded gets the first page of some embedded records.
func (t *Attempt) loadEmbedded(ctx context.Context, resources []string) error {
	probe := &wire.Probe{}
	for _, resource := range resources {
		probe.Bases = append(probe.Bases, &wire.Base{Resource: resource})
	}
	reply, err := t.ask(ctx, t.unlessDecided(&wire.Query{Body: &wire.Query_Probe{Probe: probe}}))
	for _, b := range reply.GetBases() {
		if b.State != wire.Base_KNOWN {
			return notEmbedded(b.Resource)
		}
		if t.bases[b.Resource] == nil {
			t.bases[b.Resource] = &base{Base: b}
		}
	}
	return err
}

// notEmbedded is for a leader that has another version of the configuration than this gateway.
func notEmbedded(resource string) *api.Error {
	return api.Errorf(api.Error_SERVICE_FAILED, "the collection of %s has just been changed in the configuration", resource)
}

func (t *Attempt) listInDatabase(ctx context.Context, c *Call, query *wire.Search, omitted []string) (err error) {
	l := &listing{Search: query, documents: map[string][]byte{}, omitted: omitted}
	if l.scan, err = c.BindScan(query.Limit, omitted...); err != nil {
		return api.Errorf(api.Error_INVALID, "tool %s: %v", c.Tool.Name, err)
	}
	if err := t.readService(ctx, c, func(ctx context.Context) (waits []*api.ServiceWait, err *api.Error) {
		l.result, waits, err = t.readerOf(c).Read(ctx, l.scan)
		return waits, err
	}); err != nil {
		return err
	}
	if l.result.Kind != wire.Result_DONE {
		return readFailure{api.Errorf(api.Error_SERVICE_FAILED, "%s failed: %s", c.Tool.Name, l.result.Reason)}
	}
	rows := gjson.GetBytes(l.result.Value, "rows")
	if !rows.IsArray() {
		return api.Errorf(api.Error_TOO_LARGE, "%s finds more than its service's max_answer: ask for fewer records at a time", c.Tool.Name)
	}
	for _, row := range rows.Array() {
		key := row.Get("key").Str
		query.Keys, l.documents[key] = append(query.Keys, key), []byte(row.Get("value").Raw)
	}
	t.keepListing(l)
	return nil
}

// addSearches adds a run's searches to a seal that has the accesses of its other calls.
func (t *Attempt) addSearches(seal *wire.Seal) {
	if len(t.listings) == 0 {
		return
	}
	accesses := map[string]*wire.Access{}
	for _, a := range seal.Records {
		accesses[a.Base.Resource] = a
	}
	for _, c := range t.calls {
		if !c.counts() || c.Search == nil {
			continue
		}
		v := t.view(c)
		if !slices.Contains(seal.Searches, v.listing.Search) {
			seal.Searches = append(seal.Searches, v.listing.Search)
		}
		for _, resource := range v.reads() {
			a := accesses[resource]
			if a == nil {
				a = &wire.Access{Base: t.bases[resource].Base, Service: v.Service.Name, Embedded: true}
				accesses[resource], seal.Records = a, append(seal.Records, a)
			}
			if len(a.Ops) == 0 || a.Ops[0].Kind != wire.Op_GET {
				a.Ops = slices.Insert(a.Ops, 0, &wire.Op{Kind: wire.Op_GET})
			}
		}
	}
}

// indexKeys returns those that an access's writes may change. The old value's
// matter only in PostgreSQL, where a repair claims its search and not each record that it found.
func indexKeys(records *catalog.Records, a *wire.Access) (keys []string) {
	for _, op := range a.Ops {
		if op.Kind == wire.Op_PUT {
			keys = records.IndexKeys(keys, op.Value)
		}
	}
	if a.Decided && slices.ContainsFunc(a.Ops, record.Writes) {
		keys = records.IndexKeys(keys, a.Base.Value)
	}
	return keys
}

// searchStep has PostgreSQL make a search's listing again.
func (t *Attempt) searchStep(c *Call) *wire.Step {
	l := t.view(c).listing
	return &wire.Step{Payload: encode(&wire.Payload{Tool: l.scan.Tool.Name, Arguments: l.scan.Arguments}), Result: l.result}
}

// searchInPlace has PostgreSQL make a search after the run's earlier writes, and compare what it finds with the run's answer. Otherwise:
//
//	the run sets an order     a trigger will add a gift for it     the run's search finds no gift, and the run adds a second
func (t *Attempt) searchInPlace(c *Call) *wire.Step {
	scan, _ := c.BindScan(c.Search.Limit) // its listing was bound in the same way
	var told search.Digest
	t.eachFound(c, t.view(c), told.Add)
	return &wire.Step{
		Payload:  encode(&wire.Payload{Tool: scan.Tool.Name, Arguments: scan.Arguments}),
		Result:   &wire.Result{Kind: wire.Result_DONE, Value: told.Sum()},
		Searched: c.Tool.Searches.Name,
	}
}

// forgetListings drops the listings that a test is true of.
func (t *Attempt) forgetListings(stale func(*wire.Search) bool) {
	maps.DeleteFunc(t.listings, func(_ listingName, l *listing) bool { return stale(l.Search) })
}
