package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"sluice/api"
	"sluice/internal/transport/origin"
	"sluice/internal/transport/textfile"
)

const day = 24 * time.Hour

// Load reads a configuration file.
func Load(path string) (*Catalog, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("reading the configuration: %w", err)
	}
	return Parse(path, data)
}

// Parse reads a configuration, taking each ${NAME} from the environment. The
// error has a line for each mistake, which starts with name and the field.
func Parse(name string, data []byte) (*Catalog, error) { return ParseWith(name, data, nil) }

// ParseWith is Parse for a configuration to which workers have added declarations.
func ParseWith(name string, data []byte, declarations []*api.Declaration) (_ *Catalog, err error) {
	defer survive(&err)
	var mistakes []string
	file := &table{read: map[string]bool{}, mistakes: &mistakes}
	if err := toml.Unmarshal(data, &file.values); err != nil {
		return nil, textfile.TOMLError(name, data, err)
	}
	text, _ := origin.Cut(string(data))
	c := &Catalog{
		Text:         text,
		Declarations: declarations,
		Runtime:      parseRuntime(file.table("runtime")),
		History:      parseHistory(file.table("history")),
		Services:     map[string]*Service{},
		Records:      map[string]*Records{},
		Tools:        map[string]*Tool{},
	}
	c.addDeclared(file)
	c.addDocumentService(file)
	file.each("services", func(name string, t *table) { c.Services[name] = parseService(name, t) })
	c.checkDocumentService(file)
	c.joinDatabases()
	file.each("records", func(name string, t *table) { c.Records[name] = c.parseRecords(name, t) })
	c.parseTools(file)
	c.addDocumentTools(file)
	c.checkRateKeys(file)
	c.parseWorkflows(file.table("workflows"))
	c.parseSchedules(file)
	file.finish()
	if len(mistakes) > 0 {
		return nil, errors.New(name + ": " + strings.Join(mistakes, "\n"+name+": "))
	}
	c.digestTerms(file)
	c.findNewKeys(file)
	c.findBlindAdds()
	c.findDoubtfulLoads()
	c.findReadCollections()
	c.findPromisingDatabases()
	c.listUnitAdds()
	return c, nil
}

func parseRuntime(t *table) Runtime {
	defer t.finish()
	runtime := Runtime{
		// With "begin", conflicting workflows take effect in the order in which they began. It is off because all then wait for the
		// slowest: in the main benchmark the median wait was 9.2 to 20.8 s, against 44 to 60 ms with "lazy". Turn it on only if that order
		// matters and the rate is low. It gains no speed. See journal/race.md.
		Claims:         t.choice("claims", "lazy", "begin", "lazy"),
		Timeout:        t.duration("timeout", 5*time.Minute, time.Millisecond, 30*day),
		MaxTimeout:     t.duration("max_timeout", time.Hour, time.Millisecond, 30*day),
		MaxArguments:   t.integer("max_arguments", 64<<10, 2, 1<<20),
		MaxCalls:       t.integer("max_calls", 256, 1, 1<<16),
		MaxOpen:        t.integer("max_open", 100_000, 1, 100_000_000),
		Records:        t.text("records", ""),
		MaxClusterOpen: t.integer("max_cluster_open", 500_000, 1, 100_000_000),
		MaxApprovals:   t.integer("max_approvals", 1000, 1, 100_000),
		Lease:          t.duration("lease", 3*time.Second, 500*time.Millisecond, time.Hour),
		RelayLease:     t.duration("relay_lease", 2*time.Second, 500*time.Millisecond, time.Hour),
		Idle:           t.duration("idle", 30*time.Second, time.Millisecond, 30*day),
		Budget:         t.duration("repair_budget", 250*time.Millisecond, time.Millisecond, time.Hour),
		Queue:          t.duration("repair_queue", 3*time.Second, time.Millisecond, time.Hour),
		RecordMemory:   t.duration("record_memory", 30*time.Second, time.Millisecond, day),
		OutcomeMemory:  t.duration("outcome_memory", day, time.Second, 3650*day),
	}
	if t.has("id_memory") {
		runtime.IDMemory = t.duration("id_memory", day, time.Second, 3650*day)
	}
	if t.has("max_kept_mib") {
		runtime.MaxKeptMiB = t.integer("max_kept_mib", 1, 1, 1<<20)
	}
	if runtime.Timeout > runtime.MaxTimeout {
		t.failf("timeout", "must be at most max_timeout, which is %s", runtime.MaxTimeout)
	}
	// Or a late copy of a seal could find its attempt forgotten and in time, and commit it again.
	if runtime.OutcomeMemory < runtime.MaxTimeout {
		t.failf("outcome_memory", "must be at least max_timeout, which is %s", runtime.MaxTimeout)
	}
	return runtime
}

func parseService(name string, t *table) *Service {
	defer t.finish()
	driver := t.choice("driver", DriverHTTP, DriverHTTP, DriverPostgres, DriverSMTP, DriverMCP)
	concurrency := 16
	if driver == DriverHTTP {
		concurrency = 16384
	}
	service := &Service{
		asDecider:        "service " + name,
		Name:             name,
		Driver:           driver,
		Concurrency:      t.integer("concurrency", concurrency, 1, 1_000_000),
		MaxBacklog:       t.integer("max_backlog", 5_000_000, 1, 1_000_000_000),
		DrainRate:        t.integer("drain_rate", 0, 0, 1_000_000),
		Timeout:          t.duration("timeout", 10*time.Second, time.Millisecond, time.Hour),
		RetryTimeout:     t.duration("retry_timeout", 30*time.Second, 0, time.Hour),
		RetryFor:         t.duration("retry_for", 30*time.Minute, time.Second, 30*day),
		MaxAnswer:        t.integer("max_answer", 256<<10, 256, 1<<20),
		KeyLifetime:      t.duration("key_lifetime", day, time.Second, 3650*day),
		StatesClockError: t.has("clock_error"),
		ClockError:       t.duration("clock_error", time.Second, 0, time.Hour),
	}
	service.public = list[string](t, "public", nil, "a list of names of environment variables")
	if least := 2 * (service.Timeout + service.ClockError); service.KeyLifetime <= least {
		t.failf("key_lifetime", "must be more than twice timeout + clock_error, which is %s", least)
	}
	switch driver {
	case DriverHTTP:
		parseHTTP(t, service)
	case DriverPostgres:
		parsePostgres(t, service)
	case DriverSMTP:
		parseSMTP(t, service)
	case DriverMCP:
		parseMCP(t, service)
	}
	if driver != DriverPostgres {
		service.Rate = parseRate(t)
	}
	if driver == DriverHTTP || driver == DriverMCP {
		service.refusal, service.KeyFormat = parseRefusal(t, "never_refuses"), parseKeyFormat(t, driver)
	}
	if driver != DriverSMTP { // which has plaintext
		// With it, credentials may cross a network without verified TLS. It gains no speed. It is off because whoever is on the way can
		// then take them. Turn it on only if something else protects the connection, such as a mesh's sidecar. See journal/safe-defaults.md.
		service.trustsNetwork = t.flag("trust_network")
	}
	service.NeverRefuses, service.declaresDedupe = service.refusal == neverRefuses, t.has("dedupe")
	service.statesKeyLifetime = t.has("key_lifetime")
	return service
}

func parseKeyFormat(t *table, driver string) string {
	choices := []string{KeyUUID, KeyShort}
	if driver == DriverHTTP {
		choices = append(choices, KeyQuoted)
	}
	if format := t.choice("key_format", KeyUUID, choices...); t.has("key_format") {
		return format
	}
	return ""
}

// parseDedupe reads the dedupe of a service or of one of its tools, if its driver leaves a choice.
func parseDedupe(t *table, service *Service) Dedupe {
	choices := []string{string(DedupeKey), string(DedupeLookup), string(DedupeNone)}
	switch service.Driver {
	case DriverPostgres, DriverSMTP, DriverWorker:
		return service.Dedupe
	case DriverMCP:
		choices = []string{string(DedupeKey), string(DedupeNone)}
	}
	dedupe := Dedupe(t.choice("dedupe", string(cmp.Or(service.Dedupe, DedupeNone)), choices...))
	if dedupe == DedupeLookup && service.HTTP.Lookup == nil && t.has("dedupe") {
		t.failf("dedupe", `"lookup" needs services.%s.lookup`, service.Name)
	}
	return dedupe
}

// parseQueueReads reads a switch that saves model steps: with it, conversations on shared customers repeated 0.4 to 1.4% of theirs,
// against 65%. It is not on by default because queueing tripled the time where most conversations only read, so each gateway learns it.
// Turn it on for records that a model reads and then changes. See journal/queued-reads.md.
func parseQueueReads(t *table) *bool {
	if !t.has("queue_reads") {
		return nil
	}
	return new(t.flag("queue_reads"))
}

// parseChains reads a switch that let one row take 127 overwrites a second, against about 60, and fewer in a busy lane. It is off
// because a repair is then given a write that may yet abort. Turn it on for a collection with rows that code overwrites more than
// about thirty times a second, if that code touches the world only through its tx. See journal/chains.md.
func parseChains(t *table) bool { return t.flag("chains") }

func (c *Catalog) parseRecords(name string, t *table) *Records {
	defer t.finish()
	if t.read["service"] = true; !t.has("service") {
		return c.parseDocuments(name, t)
	}
	records := &Records{Name: name, Service: c.service(t), QueueReads: parseQueueReads(t)}
	switch records.Service.Driver {
	case DriverPostgres:
		records.Table = parseSQLTable(t)
		records.Promising, records.Chains = parsePromising(t, records.Table), parseChains(t)
		records.joinDatabase()
		return records
	case DriverSMTP, DriverMCP, DriverWorker:
		t.failf("service", "must have the driver %q or %q to hold records", DriverHTTP, DriverPostgres)
	}
	records.Account = t.flag("account")
	records.Load = parseLoad(t, records.Account)
	records.VersionPath = t.text("version_path", "version")
	if records.Account {
		if records.QueueReads != nil {
			t.failf("queue_reads", "cannot be set for accounts, because nobody overwrites a balance")
		}
		// With sole_writer a known balance is given at once: exact reads of a busy account waited 11 ms at the median, against 4.6 s
		// (one run each, the first at half the rate). It is off because another program's entry would then be missed. Turn it on if
		// only Sluice moves money on these accounts. See journal/accounts.md.
		records.ValuePath, records.SoleWriter = t.text("balance_path", "balance"), t.flag("sole_writer")
		// With never_refuses_undo or exact_bounds, debits and credits on one account run side by side, where they otherwise take turns.
		// The gain was not measured. Both are off because a bound that Sluice does not know of can refuse an undo. Turn the first on if
		// the service takes every reversal, and the second if the tools' min and max are its only bounds. See
		// journal/bugs/false-max.md.
		records.undoRefusal, records.exactBounds = parseRefusal(t, "never_refuses_undo"), t.flag("exact_bounds")
		if records.Service.Dedupe != DedupeKey || !records.Service.RemembersRefusals {
			t.failf("account", `needs a service with dedupe = "key" and remembers_refusals = true`)
		}
		return records
	}
	records.ValuePath = t.text("value_path", "value")
	if records.Service.Decides { // its writes travel in the service's decide request
		return records
	}
	records.KeyPath = t.text("key_path", "key")
	records.Store = parseHTTPRequest(t, "store", "POST", map[string]any{"writes": "{@writes}"},
		scope{runtime: []string{"@writes"}}, records.Service.Evidence)
	records.Store.requireDone(t, "store")
	if records.Store.Form {
		t.failf("store", "must send JSON, because a form cannot carry a null or an empty list")
	}
	records.Gather = t.duration("gather", 10*time.Millisecond, 0, time.Second)
	records.Write = t.document("write",
		map[string]any{"key": "{@record}", "version": "{@version}", "value": "{@value}"},
		scope{runtime: []string{"@record", "@version", "@value"}})
	return records
}

// service returns the one that t names, or after a mistake a blank one.
func (c *Catalog) service(t *table) *Service {
	name := t.text("service", "")
	if service := c.Services[name]; service != nil {
		return service
	}
	t.failf("service", "must name a table under [services], not %q", name)
	return &Service{Name: name, Driver: DriverHTTP, Dedupe: DedupeKey, RemembersRefusals: true}
}
