package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/tidwall/gjson"

	"sluice/internal/transport/wire"
	"sluice/internal/txn/search"
)

// A collection that names no service holds documents: any JSON value under any key. Sluice keeps them in the embedded
// store, or in the database that runtime.records names. It needs no tools of its own, since it comes with four.

// MaxSearchLimit is the most records that one call finds.
const MaxSearchLimit = 1000

const (
	maxIndexes = 16
	// documentService is the service that a URL in runtime.records becomes.
	documentService = "records"
	// documentColumn has a document in its table, whose rows are therefore records with this one member.
	documentColumn = "value"
)

// embeddedService stands in for the service of embedded records. It has no driver, and nothing is ever sent to it.
var embeddedService = &Service{Name: "(embedded)", Driver: DriverEmbedded, NeverRefuses: true}

// Embedded reports whether the replicas keep the records themselves.
func (r *Records) Embedded() bool { return r.Service.Driver == DriverEmbedded }

// addDocumentService turns a URL in runtime.records into a service of the file.
func (c *Catalog) addDocumentService(file *table) {
	if !strings.Contains(c.Runtime.Records, "://") && !strings.Contains(c.Runtime.Records, "${") {
		return
	}
	services, _ := file.values["services"].(map[string]any)
	if services == nil {
		services = map[string]any{}
		file.values["services"] = services
	}
	if services[documentService] != nil {
		file.failf("runtime.records", "a URL here becomes services.%s, which the file has already: give a service's name", documentService)
		return
	}
	services[documentService] = map[string]any{"driver": DriverPostgres, "url": c.Runtime.Records, "max_answer": int64(search.MaxBytes)}
	c.Runtime.Records = documentService
}

func (c *Catalog) checkDocumentService(file *table) {
	if name := c.Runtime.Records; name != "" && (c.Services[name] == nil || c.Services[name].Driver != DriverPostgres) {
		file.failf("runtime.records", "must be a postgres:// URL, or the name of a service whose driver is %q", DriverPostgres)
		c.Runtime.Records = ""
	} else if name != "" {
		c.Services[name].keepsDocuments = true
	}
}

// CheckDocumentsStay refuses a next catalog whose runtime.records names another service, unless that has the same URL.
// Workflows would go on as if the collections were empty. The log knows no URLs, and guards the moves from and to the embedded store.
func (c *Catalog) CheckDocumentsStay(next *Catalog) error {
	for _, from := range inOrder(c.Records) {
		to := next.Records[from.Name]
		if !from.Documents || from.Embedded() || to == nil || !to.Documents || to.Embedded() {
			continue
		}
		if to.Service.Name != from.Service.Name && to.Service.Postgres.URL != from.Service.Postgres.URL {
			return fmt.Errorf("this configuration moves records.%s from service %s to %s, which has another url, so workflows would not see "+
				"its records; if that is the same database, change the url and the name in two steps, and if you have copied the records "+
				"or need them no more, force it with --park-unroutable", from.Name, from.Service.Name, to.Service.Name)
		}
	}
	return nil
}

var fieldPattern = regexp.MustCompile(`^[A-Za-z_]\w{0,62}$`)

func (c *Catalog) parseDocuments(name string, t *table) *Records {
	records := &Records{Name: name, Service: embeddedService, Documents: true, QueueReads: parseQueueReads(t)}
	records.Index = slices.Compact(slices.Sorted(slices.Values(list[string](t, "index", nil, "a list of fields"))))
	if len(records.Index) > maxIndexes || slices.ContainsFunc(records.Index, func(f string) bool { return !fieldPattern.MatchString(f) }) {
		t.failf("index", "must list at most %d top-level fields, each a letter or _ and then up to 62 letters, digits and _", maxIndexes)
		records.Index = nil
	}
	t.read["approval"] = true
	if t.has("approval") && t.values["approval"] != false { // which overrules a worker's declaration
		records.approval = t.duration("approval", day, time.Second, 30*day)
	}
	if c.Runtime.Records == "" {
		return records
	}
	records.Service = c.Services[c.Runtime.Records]
	records.Table = &SQLTable{Name: []string{"records_" + records.Name}, Key: []string{"key"}, Columns: []string{documentColumn}}
	records.Promising.SoleWriter, records.Chains = t.flag("sole_writer"), parseChains(t)
	if len(records.Table.Name[0]) > 63 { // PostgreSQL would cut it short, and two collections might then share a table
		t.failf("", "the name of a collection in PostgreSQL may have at most 55 characters")
	}
	records.joinDatabase()
	return records
}

const (
	getSchema  = `{"type":"object","properties":{"key":{"type":"string"},"queue":{"type":"boolean"}},"required":["key"],"additionalProperties":false}`
	keySchema  = `{"type":"object","properties":{"key":{"type":"string"}},"required":["key"],"additionalProperties":false}`
	putSchema  = `{"type":"object","properties":{"key":{"type":"string"},"value":{}},"required":["key","value"],"additionalProperties":false}`
	findSchema = `{"type":"object","properties":{"field":{"type":"string"},"equals":{},"prefix":{"type":"string","maxLength":512},` +
		`"after":{"type":"string","maxLength":512},"limit":{"type":"integer","minimum":1,"maximum":1000}},"additionalProperties":false}`
)

// addDocumentTools gives each collection of documents its tools. No tool of the file has a dot in its name.
func (c *Catalog) addDocumentTools(file *table) {
	add := func(name string, values map[string]any) *Tool {
		tool := c.parseTool(name, &table{"tools." + name, values, map[string]bool{}, file.mistakes})
		tool.Unlisted, c.Tools[name] = true, tool
		return tool
	}
	for _, records := range inOrder(c.Records) {
		if !records.Documents {
			continue
		}
		name := records.Name
		add(name+".get", map[string]any{"records": name, "op": "get", "key": "{key...}", "schema": getSchema})
		add(name+".put", map[string]any{"records": name, "op": "put", "key": "{key...}", "value": "value", "schema": putSchema})
		add(name+".delete", map[string]any{"records": name, "op": "delete", "key": "{key...}", "schema": keySchema})
		find := &Tool{Name: name + ".find", Service: records.Service, Searches: records, Unlisted: true, Rechecked: records.Service.HasLane}
		find.schema, _ = compileSchema(findSchema) // a constant
		find.unversioned, find.maxArguments = find.Name, c.Runtime.MaxArguments
		c.Tools[find.Name] = find
		if records.Table == nil {
			continue
		}
		records.scans = map[string]*Tool{}
		for _, field := range append([]string{""}, records.Index...) {
			for _, kind := range []string{wholeScan, partialScan} {
				records.scans[kind+field] = add(name+kind+field, map[string]any{
					"service": records.Service.Name, "tier": "read", "retired": true, "request": scanRequest(records, kind, field),
				})
				if scan := records.scans[kind+field]; scan != nil {
					scan.ScansDocuments = true
				}
			}
		}
	}
}

// Collection is that of api.Tool. A tool that came with its collection has none, since its name says it.
func (t *Tool) Collection() string {
	switch {
	case t.Unlisted:
		return ""
	case t.Records != nil && t.Records.Documents:
		return t.Records.Name
	case t.Records == nil && t.Tier == Bufferable && t.Service.keepsDocuments && !t.sparesRecords:
		return "*"
	}
	return t.readsDocuments
}

// noteDocumentsRead finds the collections that an opaque read names among its resources. A client must send its writes to those
// ahead of the read, so that the gateway can refuse a read that would miss them. Otherwise:
//
//	a function sets an order, and its client keeps that write     a statement sums the orders, and finds room under a limit
func (c *Catalog) noteDocumentsRead(tool *Tool) {
	for _, records := range inOrder(c.Records) {
		switch {
		case !records.Documents || !tool.namesUnder(records.Name):
		case tool.readsDocuments == "":
			tool.readsDocuments = records.Name
		default:
			tool.readsDocuments = "*"
		}
	}
}

// SkipsQueue reports whether a get of a document must not wait in a read queue. A caller asks for that if it
// blocks an event loop meanwhile, since the workflow ahead of it might need that loop to finish.
func (c *Call) SkipsQueue() bool {
	return c.Tool.Unlisted && gjson.GetBytes(c.Arguments, "queue").Type == gjson.False
}

// IndexExpression is what PostgreSQL indexes for a field. It is a hash, since a long value would not fit in an index.
func IndexExpression(field string) string { return "jsonb_hash_extended(" + member(field) + ", 0)" }

func member(field string) string { return "(" + documentColumn + "::jsonb -> '" + field + "')" }

// aboveAllKeysSQL repeats the encoding's last character until it is longer than any key. It fails in an encoding whose order is not Unicode's.
const aboveAllKeysSQL = `repeat(chr(CASE WHEN getdatabaseencoding() IN ('LATIN1', 'SQL_ASCII') THEN 255 ELSE 1114111 END), 513)`

// These are parts of the names of scans. A partial one leaves out the values of some keys.
const wholeScan, partialScan = ".scan.", ".partial_scan."

// scanRequest is the statement behind a search. The key's collation is "C", so its order is that of the embedded store.
// The names in it match namePattern and fieldPattern, and so need no escapes.
func scanRequest(records *Records, kind, field string) map[string]any {
	sql := fmt.Sprintf(` FROM "%s" WHERE key > $1 AND key >= $2 AND key < $2 || %s`, records.Table.Name[0], aboveAllKeysSQL)
	value, params := documentColumn, []any{"{after}", "{prefix}", "{limit}"}
	if field != "" {
		sql += " AND " + IndexExpression(field) + " = jsonb_hash_extended($4::text::jsonb, 0) AND " + member(field) + " = $4::text::jsonb"
		params = append(params, "{equals}")
	}
	if kind == partialScan {
		params = append(params, "{omitted}")
		value = fmt.Sprintf("CASE WHEN NOT $%d::text::jsonb ? key THEN %s END AS %[2]s", len(params), value)
	}
	return map[string]any{"sql": "SELECT key, " + value + sql + " ORDER BY key LIMIT $3", "params": params}
}

// checkOperation refuses what a tool of the file cannot do to documents, and asks for the collection's approval.
//
// A seal names the index keys of the values that it puts. An add's sum is
// not known until the commit, so no claim or intent could keep it out of a search.
func (r *Records) checkOperation(t *table, tool *Tool) {
	op := tool.op
	field, _, _ := strings.Cut(op.field, ".")
	switch {
	case op.kind != wire.Op_ADD && op.kind != wire.Op_CHECK:
	case r.Table != nil:
		t.failf("op", "must be get, put or delete while runtime.records has the collection in PostgreSQL")
	case op.kind == wire.Op_ADD && len(r.Index) > 0 && (!plainField.MatchString(op.field) || slices.Contains(r.Index, field)):
		t.failf("field", "must be a plain name, and none of the indexed fields %v, which only a put may change", r.Index)
	}
	if op.kind != wire.Op_GET && op.kind != wire.Op_CHECK {
		tool.Approval = r.approval
	}
}

// Document returns the document in a record's value.
func (r *Records) Document(value []byte) []byte {
	if !r.Documents || r.Table == nil || len(value) == 0 {
		return value
	}
	return []byte(gjson.GetBytes(value, documentColumn).Raw)
}

// value is the reverse of Document.
func (r *Records) value(document []byte) []byte {
	if !r.Documents || r.Table == nil || len(document) == 0 {
		return document
	}
	return fmt.Appendf(nil, `{%q:%s}`, documentColumn, document)
}

// IndexKeys adds to a list those that a record's value has.
func (r *Records) IndexKeys(keys []string, value []byte) []string {
	for _, field := range r.Index {
		term := search.TermOf(r.Document(value), field)
		if key := search.IndexKey(r.Name, term); term != "" && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (c *Call) bindSearch() error {
	records, arguments := c.Tool.Searches, gjson.ParseBytes(c.Arguments)
	s := &wire.Search{
		Collection: records.Name, Prefix: arguments.Get("prefix").Str, After: arguments.Get("after").Str,
		Limit: MaxSearchLimit, Decided: c.Tool.Rechecked,
	}
	if limit := arguments.Get("limit"); limit.Exists() {
		s.Limit = uint32(limit.Int())
	}
	if strings.ContainsFunc(s.Prefix+s.After, unicode.IsControl) {
		return errors.New("no key has a control character, so prefix and after must not")
	}
	if field, equals := arguments.Get("field"), arguments.Get("equals"); field.Exists() || equals.Exists() {
		if !slices.Contains(records.Index, field.Str) {
			return fmt.Errorf("%q is not among the indexed fields of %s, which are %q", field.Str, records.Name, records.Index)
		}
		if s.Term = search.Term(field.Str, equals); s.Term == "" {
			return fmt.Errorf("%s can be searched only for a string, an integer or a boolean", field.Str)
		}
	}
	c.Search, c.Resources = s, []string{search.Range(s)}
	return nil
}

// BindScan returns the statement that finds a search's first records in PostgreSQL, with null for the values of the omitted keys.
func (c *Call) BindScan(limit uint32, omitted ...string) (*Call, error) {
	s, kind := c.Search, wholeScan
	members := map[string]any{"after": s.After, "prefix": s.Prefix, "limit": limit, "equals": gjson.GetBytes(c.Arguments, "equals").Raw}
	if len(omitted) > 0 {
		keys, _ := json.Marshal(omitted) // strings always can be
		kind, members["omitted"] = partialScan, string(keys)
	}
	arguments, err := json.Marshal(members)
	if err != nil {
		return nil, err
	}
	return c.Tool.Searches.scans[kind+search.Field(s.Term)].bind(string(arguments))
}

func (c *Catalog) embeddedCollections() (collections []*wire.EmbeddedCollection) {
	for _, records := range inOrder(c.Records) {
		if records.Embedded() {
			collections = append(collections, &wire.EmbeddedCollection{Name: records.Name, IndexedFields: records.Index})
		}
	}
	return collections
}
