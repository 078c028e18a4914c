package catalog

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/sqltext"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// Postgres is how to reach a database.
type Postgres struct {
	URL         string     // may hold secrets
	URLDigest   uint64     // of its text in the file, which is the same on all gateways
	Connections int        // from one gateway
	Collections []*Records // all that it holds
	// AcceptsLostCommits has commits confirmed before the other hosts of the URL have them.
	AcceptsLostCommits bool
	// MigrationsDrain is the user's word that each migration of a table with late writes starts with a drain. With it, late writes
	// need no event triggers, and so no superuser. It is off because a migration that forgets can park a booked workflow.
	MigrationsDrain bool
	// ReleaseAfter is the age at which a promise's prepared transactions are rolled back, so that vacuum can go on. It is 0, for never,
	// because a later yes is then parked if its writes no longer fit. Set it on a busy server. See journal/prepared-promises.md for both.
	ReleaseAfter time.Duration
}

// SQLTable is a table whose rows are records. A record's key has a segment for each
// of Key, and its value is an object of Columns.
type SQLTable struct {
	Name         []string // with its schema first, if it has one
	Key, Columns []string
	Scales       map[string]uint32 // of those columns that hold decimals
}

// Statement is one SQL statement. Its text is never a template, so no argument can become SQL.
type Statement struct {
	SQL     string
	Text    sqltext.Text // its tokens
	MinRows int          // it is refused if it touches or returns fewer
	params  *template.JSON
}

func parsePostgres(t *table, service *Service) {
	service.Decides, service.HasLane = true, true
	service.Dedupe, service.RemembersRefusals = DedupeKey, true
	url, complete := expand(t, "url", service)
	if complete && !strings.HasPrefix(url, "postgres://") && !strings.HasPrefix(url, "postgresql://") {
		t.failf("url", "must be a postgres:// URL")
	}
	service.Credentials = append(service.Credentials, variablesAfterHost(t.text("url", ""), service.public)...)
	service.Postgres = Postgres{URL: url, URLDigest: digest(t.text("url", "")), Connections: t.integer("connections", 16, 1, 10_000)}
	service.Postgres.AcceptsLostCommits = t.flag("accept_lost_commits")
	service.Postgres.MigrationsDrain = t.flag("migrations_drain")
	service.Postgres.ReleaseAfter = t.duration("release_after", 0, 0, 7*24*time.Hour)
}

func (r *Records) joinDatabase() {
	r.Service.Postgres.Collections = append(r.Service.Postgres.Collections, r)
	r.Reader = &Tool{Name: "records." + r.Name, Service: r.Service, Tier: Read, Searches: r}
}

func parseSQLTable(t *table) *SQLTable {
	t.require("table")
	s := &SQLTable{
		Name:    strings.Split(t.text("table", ""), "."),
		Key:     parseColumns(t, "key_columns"),
		Columns: parseColumns(t, "columns"),
	}
	s.Scales = parseScales(t, s.Columns)
	all := slices.Concat(s.Key, s.Columns)
	if slices.Sort(all); len(slices.Compact(all)) < len(s.Key)+len(s.Columns) {
		t.failf("columns", "must name each column once, and none of key_columns")
	}
	return s
}

func parseColumns(t *table, key string) []string {
	columns := list[string](t, key, nil, "a list of columns")
	if len(columns) == 0 {
		t.failf(key, "must list at least one column")
	}
	return columns
}

func (s *SQLTable) checkOperation(t *table, op *operation) {
	column, _, _ := strings.Cut(op.field, ".")
	if (op.kind == wire.Op_ADD || op.kind == wire.Op_CHECK) && !slices.Contains(s.Columns, column) {
		t.failf("field", "must be one of the columns %v", s.Columns)
	}
	if _, err := s.Segments(op.key.Shape()); err != nil {
		t.failf("key", "must have a segment for each of %v", s.Key)
	}
}

// Segments returns the value of each key column.
func (s *SQLTable) Segments(key string) ([]string, error) {
	segments := strings.SplitN(key, "/", len(s.Key))
	if len(segments) < len(s.Key) {
		return nil, fmt.Errorf("the key %q must have a segment for each of %v", key, s.Key)
	}
	return segments, nil
}

// check finds what could not be stored while the workflow can still be told. value may be empty.
func (s *SQLTable) check(key string, value []byte) error {
	if s == nil {
		return nil
	}
	if _, err := s.Segments(key); err != nil || len(value) == 0 {
		return err
	}
	row := gjson.ParseBytes(value)
	if !row.IsObject() {
		return fmt.Errorf("the value must be an object with the members %v", s.Columns)
	}
	for name, member := range row.ForEach {
		if !slices.Contains(s.Columns, name.Str) {
			return fmt.Errorf("the value has a member %q, but the columns are %v", name.Str, s.Columns)
		}
		if scale := s.Scales[name.Str]; scale > 0 && hasMorePlaces(member, scale) {
			return fmt.Errorf("%s must have at most %d decimal places, or its column would round %.40s", name.Str, scale, member.Raw)
		}
	}
	return checkStorable(value)
}

// OmitsColumns reports whether a row's value lacks one of the columns. The table may be nil.
func (s *SQLTable) OmitsColumns(value []byte) bool {
	return s != nil && slices.ContainsFunc(s.Columns, func(name string) bool { return !gjson.GetBytes(value, gjson.Escape(name)).Exists() })
}

// checkStorable takes compact JSON, in which U+0000 has one spelling.
func checkStorable(value []byte) error {
	if strings.Contains(strings.ReplaceAll(string(value), `\\`, ""), `\u0000`) {
		return errors.New("PostgreSQL cannot store the character U+0000")
	}
	return nil
}

// controlsSession matches, after any comments, a statement that could commit part of a batch or change how the rest runs.
var controlsSession = regexp.MustCompile(
	`(?is)^(\s|;|--[^\n]*\n|/\*.*?\*/)*(begin|start|commit|end|rollback|abort|savepoint|release|prepare|deallocate|set|reset|discard)\b`)

func parseStatement(t *table, in scope) *Statement {
	defer t.finish()
	t.require("sql")
	if _, isList := t.values["params"].([]any); t.has("params") && !isList {
		t.failf("params", "must be a list of templates, for $1, $2 and so on")
	}
	if controlsSession.MatchString(t.text("sql", "")) {
		t.failf("sql", "must not control the transaction or the session, which other workflows share")
	}
	return &Statement{
		SQL:     t.text("sql", ""),
		Text:    sqltext.Scan(t.text("sql", "")),
		MinRows: t.integer("min_rows", 0, 0, 1<<30),
		params:  t.document("params", []any{}, in),
	}
}

// Bind returns the values of the statement's parameters. One that is missing is null.
func (s *Statement) Bind(values *template.Values) ([]gjson.Result, error) {
	rendered := s.params.Append(nil, values)
	return gjson.ParseBytes(rendered).Array(), checkStorable(rendered)
}

// ReturnedString is a parameter of an undo that is a string from a row which its call returned.
type ReturnedString struct {
	Param  int    // from 0
	Column string // that held the string, or a document with it
	JSON   string // the string in its quotation marks
}

// ReturnedStrings lists the parameters that are one hole, such as {@result.rows.0.v}, with a string as its value.
func (s *Statement) ReturnedStrings(result []byte) (list []ReturnedString) {
	for i, param := range s.params.Elements() {
		hole, ok := param.Hole()
		if !ok || hole.Name != "@result" {
			continue
		}
		if parts, value := hole.Parts(), hole.Within(result); len(parts) > 3 && value.Type == gjson.String {
			list = append(list, ReturnedString{i, parts[3], value.Raw})
		}
	}
	return list
}

// notification matches a statement that does nothing but notify, with a payload that its parameters determine.
var notification = regexp.MustCompile(`(?is)^\s*(NOTIFY\s.*|SELECT\s+(pg_catalog\.)?pg_notify\s*\([^()]*\)[\s;]*)$`)

// OnlyNotifies reports whether a workflow's second call of the tool, with the same parameters, would certainly do nothing.
func (t *Tool) OnlyNotifies() bool {
	return t.InLane() && t.Hold == nil && t.Request != nil && t.Request.Statement != nil && notification.MatchString(t.Request.Statement.SQL)
}

// Params counts the statement's parameters.
func (s *Statement) Params() int {
	params, _ := s.Bind(&template.Values{})
	return len(params)
}
