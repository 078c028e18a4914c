package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Error is a mistake in a workload file.
type Error struct {
	File    string
	Key     string // such as "shape[2].steps"; empty if the file is not TOML
	Problem string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return e.File + ": " + e.Problem
	}
	return e.File + ": " + e.Key + ": " + e.Problem
}

// Load reads the workload file at path.
func Load(path string) (*Workload, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	return Parse(path, data)
}

// Parse reads a workload from the contents of the named file. The first
// mistake in it is returned as an *Error.
func Parse(file string, data []byte) (*Workload, error) {
	return ParseOn("", file, data)
}

// ParseOn is Parse with the file's choice of inventory replaced by store, unless store is empty.
func ParseOn(store Store, file string, data []byte) (*Workload, error) {
	var doc document
	if err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(&doc); err != nil {
		return nil, decodeError(file, err)
	}
	p := parser{file: file, stores: map[string]Store{Inventory: cmp.Or(store, doc.Inventory, Stub), Ledger: cmp.Or(doc.Ledger, Stub)}}
	w := p.workload(doc)
	if p.err != nil {
		return nil, p.err
	}
	return w, nil
}

func decodeError(file string, err error) *Error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return &Error{file, strings.Join(first.Key(), "."), fmt.Sprintf("unknown key on line %d", line)}
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return &Error{file, strings.Join(bad.Key(), "."), fmt.Sprintf("line %d: %v", line, bad)}
	}
	return &Error{File: file, Problem: err.Error()}
}

// document and its parts mirror the file. A nil field was left out.
type document struct {
	Workers int `toml:"workers"`
	Load    []struct {
		For  *string  `toml:"for"`
		Rate *float64 `toml:"rate"`
	} `toml:"load"`
	Warmup   *string                  `toml:"warmup"`
	Patience *string                  `toml:"patience"`
	Keys     map[string]keyspaceTable `toml:"keys"`
	Services servicesTable            `toml:"services"`
	Shapes   []shapeTable             `toml:"shape"`
	Faults   []faultTable             `toml:"fault"`

	Inventory Store           `toml:"inventory"`
	Outsiders []outsiderTable `toml:"outsider"`
	Ledger    Store           `toml:"ledger"`
	Schema    Schema          `toml:"schema"`
	RTT       *string         `toml:"rtt"`
	Durable   bool            `toml:"durable"`
	Standbys  bool            `toml:"standbys"`
}

type keyspaceTable struct {
	Kind    Kind    `toml:"kind"`
	Count   int64   `toml:"count"`
	Zipf    float64 `toml:"zipf"`
	Initial int64   `toml:"initial"`
	Max     *int64  `toml:"max"`

	SoleWriter bool `toml:"sole_writer"`
}

type servicesTable struct {
	serviceTable
	Inventory serviceTable `toml:"inventory"`
	Ledger    serviceTable `toml:"ledger"`
	Carrier   serviceTable `toml:"carrier"`
	Email     serviceTable `toml:"email"`
}

type serviceTable struct {
	Latency     []string `toml:"latency"`
	Error       *float64 `toml:"error"`
	LostRequest *float64 `toml:"lost_request"`
	LostReply   *float64 `toml:"lost_reply"`
	Late        *float64 `toml:"late"`
	Dedupe      *Dedupe  `toml:"dedupe"`
	Reject      *float64 `toml:"reject"`
	Hold        *bool    `toml:"hold"`
	Rate        *float64 `toml:"rate"`
}

type faultTable struct {
	At     *string `toml:"at"`
	Do     Action  `toml:"do"`
	Target Target  `toml:"target"`
	For    *string `toml:"for"`
	Count  *int    `toml:"count"`
	Every  *string `toml:"every"`
	By     *string `toml:"by"`
}

// parser turns a document into a Workload. It remembers the first mistake and
// carries on with zero values, so that its steps need no error plumbing.
type parser struct {
	file   string
	stores map[string]Store // by service
	err    *Error
}

func (p *parser) require(ok bool, key, format string, args ...any) {
	if !ok && p.err == nil {
		p.err = &Error{p.file, key, fmt.Sprintf(format, args...)}
	}
}

func (p *parser) workload(doc document) *Workload {
	w := &Workload{
		Name:     strings.TrimSuffix(filepath.Base(p.file), filepath.Ext(p.file)),
		Workers:  doc.Workers,
		Warmup:   p.duration("warmup", new(orDefault(doc.Warmup, "10s"))),
		Patience: p.duration("patience", new(orDefault(doc.Patience, "60s"))),
		Keys:     make(map[string]*Keyspace),
		Services: p.services(doc.Services),

		Store:       p.stores[Inventory],
		Schema:      cmp.Or(doc.Schema, Plain),
		LedgerStore: p.stores[Ledger],
		RTT:         p.duration("rtt", new(orDefault(doc.RTT, "0s"))),
		Durable:     doc.Durable,
		Standbys:    doc.Standbys,
	}
	oneOf(p, "inventory", w.Store, Stub, Postgres)
	oneOf(p, "ledger", w.LedgerStore, Stub, Postgres)
	oneOf(p, "schema", w.Schema, Plain, Keyed, Audited)
	if w.LedgerStore == Postgres {
		p.requirePostgres("ledger", Inventory)
	}
	if w.Standbys {
		p.requirePostgres("standbys", Inventory)
	}
	if w.Schema != Plain {
		p.requirePostgres("schema", Inventory)
	}
	if w.CarrierDecides() {
		p.requirePostgres("services.carrier.hold", Ledger)
		p.require(w.Schema != Audited, "services.carrier.hold", "cannot be false with an audited schema")
	}
	p.require(w.Workers >= 1, "workers", "must be at least 1")
	p.require(len(doc.Load) > 0, "load", "needs at least one phase")
	for i, phase := range doc.Load {
		key := element("load", i)
		p.require(phase.Rate != nil, key+".rate", "is missing")
		w.Load = append(w.Load, Phase{p.duration(key+".for", phase.For), p.amount(key+".rate", orDefault(phase.Rate, 0))})
	}
	for _, name := range slices.Sorted(maps.Keys(doc.Keys)) {
		w.Keys[name] = p.keyspace(name, doc.Keys[name])
	}
	w.Shapes = p.shapes(doc.Shapes, w.Keys)
	for i, t := range doc.Outsiders {
		w.Outsiders = append(w.Outsiders, p.outsider(element("outsider", i), t, w.Keys))
		if space := w.Outsiders[i].Keyspace; space != nil {
			p.require(!space.SoleWriter, element("outsider", i)+".step", "only the runtime writes %s", space.Name)
		}
	}
	for i, t := range doc.Faults {
		key := element("fault", i)
		f := p.fault(key, t)
		again := f.Every > 0 || slices.ContainsFunc(w.Faults, func(earlier Fault) bool { return earlier.Do == f.Do && earlier.Target == f.Target })
		p.require(f.Do != Failover || !again, key, "a database has one standby, so it can fail over only once")
		w.Faults = append(w.Faults, f)
	}
	return w
}

// maxKeys keeps every key's number exact in a float64.
const maxKeys = 1 << 50

func (p *parser) keyspace(name string, t keyspaceTable) *Keyspace {
	key := "keys." + name
	p.require(name != "" && !strings.ContainsAny(name, "./ \t\r\n"), key, "a keyspace's name has no dot, slash or space")
	oneOf(p, key+".kind", t.Kind, Record, Account)
	p.require(t.Count >= 1 && t.Count <= maxKeys, key+".count", "must be from 1 to %d", int64(maxKeys))
	if t.Max != nil {
		p.require(t.Kind == Record, key+".max", "only records have a maximum")
		p.requirePostgres(key+".max", Inventory)
		p.require(*t.Max >= t.Initial, key+".max", "is below the initial value")
	}
	if t.SoleWriter {
		p.require(t.Kind == Record, key+".sole_writer", "is only for records")
		p.requirePostgres(key+".sole_writer", Inventory)
	}
	zipf := p.amount(key+".zipf", t.Zipf)
	return &Keyspace{Name: name, Kind: t.Kind, Count: t.Count, Zipf: zipf, Initial: t.Initial, Max: t.Max, SoleWriter: t.SoleWriter}
}

func (p *parser) requirePostgres(key, service string) {
	p.require(p.stores[service] == Postgres, key, `needs %s = "postgres"`, service)
}

func (p *parser) services(t servicesTable) map[string]Service {
	common := p.service("services", Service{Dedupe: DedupeKey}, t.serviceTable)
	own := map[string]serviceTable{Inventory: t.Inventory, Ledger: t.Ledger, Carrier: t.Carrier, Email: t.Email}
	services := make(map[string]Service)
	for _, name := range ServiceNames {
		key := "services." + name
		s := p.service(key, common, own[name])
		if name != Carrier {
			p.require(own[name].Reject == nil, key+".reject", "only the carrier rejects")
			p.require(own[name].Hold == nil, key+".hold", "only the carrier has holds")
			s.Reject, s.NoHold = 0, false
		}
		if name != Carrier && name != Email {
			p.require(own[name].Dedupe == nil, key+".dedupe", "only the carrier and email have a choice")
			s.Dedupe = DedupeKey
		}
		const rounding = 1e-9
		p.require(s.Error+s.LostRequest+s.LostReply+s.Late <= 1+rounding, key, "error, lost_request, lost_reply and late add up to more than 1")
		services[name] = s
	}
	return services
}

// service returns s with the settings of t laid over it.
func (p *parser) service(key string, s Service, t serviceTable) Service {
	if t.Latency != nil {
		s.Latency = p.span(key+".latency", t.Latency)
	}
	s.Error = p.share(key+".error", orDefault(t.Error, s.Error))
	s.LostRequest = p.share(key+".lost_request", orDefault(t.LostRequest, s.LostRequest))
	s.LostReply = p.share(key+".lost_reply", orDefault(t.LostReply, s.LostReply))
	s.Late = p.share(key+".late", orDefault(t.Late, s.Late))
	s.Reject = p.share(key+".reject", orDefault(t.Reject, s.Reject))
	s.NoHold = !orDefault(t.Hold, !s.NoHold)
	if t.Rate != nil {
		s.Rate = p.amount(key+".rate", *t.Rate)
		p.require(s.Rate > 0, key+".rate", "must be above 0")
	}
	s.Dedupe = orDefault(t.Dedupe, s.Dedupe)
	oneOf(p, key+".dedupe", s.Dedupe, DedupeKey, DedupeLookup, DedupeNone)
	return s
}

func (p *parser) fault(key string, t faultTable) Fault {
	f := Fault{At: p.duration(key+".at", t.At), Do: t.Do, Target: t.Target, For: p.duration(key+".for", t.For), Count: orDefault(t.Count, 1)}
	oneOf(p, key+".do", f.Do, Kill, Pause, Isolate, Wipe, Rollback, Outage, Restart, Starve, Delay, Hide, Failover, Halve)
	switch {
	case f.Do == Halve:
		oneOf(p, key+".target", f.Target, Cores)
	case f.Do == Outage:
		oneOf(p, key+".target", string(f.Target), ServiceNames...)
	case f.Do == Failover, f.Do == Kill && (f.Target == Inventory || f.Target == Ledger):
		oneOf(p, key+".target", f.Target, Inventory, Ledger)
		p.requirePostgres(key+".target", string(f.Target))
	case f.Do == Hide:
		oneOf(p, key+".target", f.Target, Leader, Follower, Replicas)
	case f.Do == Kill, f.Do == Pause:
		oneOf(p, key+".target", f.Target, Leader, Follower, Replicas, Gateway, Worker, Zone)
	default:
		oneOf(p, key+".target", f.Target, Leader, Follower, Replicas, Gateway, Worker)
	}
	p.require(f.Do != Restart || f.Target != Worker, key+".target", "a worker has no graceful restart")
	p.require(f.Count >= 1, key+".count", "must be at least 1")
	if f.Do == Delay {
		f.By = p.duration(key+".by", t.By)
	}
	p.require(f.Do == Delay || t.By == nil, key+".by", "only a delay has it")
	if t.Every != nil {
		f.Every = p.duration(key+".every", t.Every)
		p.require(f.Every > 0, key+".every", "must be longer than 0s")
	}
	return f
}

// maxDuration is far beyond any run, and keeps sums of durations from overflowing.
const maxDuration = 1000 * time.Hour

func (p *parser) duration(key string, text *string) time.Duration {
	p.require(text != nil, key, "is missing")
	s := orDefault(text, "")
	d, err := time.ParseDuration(s)
	p.require(err == nil && d >= 0 && d <= maxDuration, key, `%q is not a duration from "0s" to "1000h"`, s)
	return d
}

func (p *parser) span(key string, ends []string) Range {
	if len(ends) != 2 {
		p.require(false, key, `must be two durations, such as ["50ms", "2s"]`)
		return Range{}
	}
	r := Range{p.duration(key, &ends[0]), p.duration(key, &ends[1])}
	p.require(r.Low <= r.High, key, "the low end is above the high end")
	p.require(r.Low > 0 || r.High == 0, key, "a log-uniform range cannot start at 0s")
	return r
}

func (p *parser) share(key string, x float64) float64 {
	p.require(x >= 0 && x <= 1, key, "%v is not a share from 0 to 1", x)
	return x
}

func (p *parser) amount(key string, x float64) float64 {
	p.require(x >= 0 && !math.IsInf(x, 0), key, "%v is not a finite number of at least 0", x)
	return x
}

func oneOf[T ~string](p *parser, key string, got T, allowed ...T) {
	p.require(slices.Contains(allowed, got), key, "%q is not one of %q", got, allowed)
}

// element names the i-th entry of an array as a person counts it, from 1.
func element(array string, i int) string {
	return fmt.Sprintf("%s[%d]", array, i+1)
}

func orDefault[T any](set *T, otherwise T) T {
	if set == nil {
		return otherwise
	}
	return *set
}
