package catalog

import (
	"maps"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// Catalog is one parsed configuration file.
type Catalog struct {
	Text string // what it was parsed from, with
	// Declarations are what workers have added to the text.
	Declarations []*api.Declaration
	// DeclaredBy has the owner of each, or is empty: see wire.Configuration.
	DeclaredBy   []string
	KeepsStrings bool // as in wire.Configuration
	// These are a cluster's, and zero until At has set them.
	Version          uint64
	termsSince       map[string]uint64
	earlierLifetimes []*wire.EarlierLifetime
	loweredLifetimes []*wire.LoweredLifetime
	droppedTools     []*wire.DroppedTool
	earlierSchemas   map[string][]earlierSchema // by tool, the oldest first
	earlierRequests  []*wire.EarlierSchema      // those that tell of requests, the oldest first

	Runtime  Runtime
	History  History
	Services map[string]*Service
	Records  map[string]*Records
	Tools    map[string]*Tool

	Workflows []*wire.WorkflowLimits // by name
	Schedules map[string]*Schedule

	newKeys       []newKey          // see CheckKnownAt
	unstatedTerms map[string]uint64 // by route: see digestTermsOf
}

// Runtime is the settings that belong to no service.
type Runtime struct {
	Claims       string        // "begin" or "lazy"
	Timeout      time.Duration // a workflow's, unless it asks for another
	MaxTimeout   time.Duration
	MaxArguments int // bytes
	MaxCalls     int // in one run
	MaxOpen      int // attempts on one gateway
	// Records names the PostgreSQL service that has the collections of documents. If it is empty, they are embedded.
	Records string

	// As in wire.Settings.
	MaxClusterOpen int
	MaxKeptMiB     int // 0 for the replicas' default
	MaxApprovals   int
	Lease          time.Duration
	RelayLease     time.Duration
	Idle           time.Duration
	Budget         time.Duration
	Queue          time.Duration
	RecordMemory   time.Duration
	OutcomeMemory  time.Duration
	IDMemory       time.Duration // 0 for the replicas' default
}

// Service is something outside that tools call.
type Service struct {
	Name string
	// Definition is a digest of its whole table, and terms of the part that says how it deduplicates.
	Definition, terms uint64
	Driver            string // one of the constants below
	// Contract is the digest of a hosted function's declaration. Only workers that declare the same may run it.
	Contract uint64
	added    map[string]Argument // see added.go
	// Decides says that a workflow which uses its records commits only if the service accepts it.
	Decides bool
	// HasLane says that it decides on its bufferable calls and its reads too, all in one order. Only PostgreSQL does.
	HasLane   bool
	asDecider string // see Tool.Decider
	// Joins says that it has a lane and so has another service, so that a workflow may use both.
	Joins bool
	// MeetsPromises says that it is a database, and that some tool decides.
	MeetsPromises bool
	// NeverRefuses is the user's word that a service which does not decide takes every buffered write.
	NeverRefuses bool

	Concurrency int // jobs in flight, in the whole cluster
	MaxBacklog  int // effects owed
	DrainRate   int // how many jobs a second its queue may send beyond the effects that arrive; 0 to go by how it filled
	Rate        Rate
	// ShortestHold is the least lifetime among the holds of its purchases, or 0 if it has none.
	ShortestHold time.Duration

	Timeout      time.Duration // of one request
	RetryTimeout time.Duration // how long a read is retried
	RetryFor     time.Duration // how long an effect may fail while the service is up, before it is parked
	MaxAnswer    int           // bytes

	Dedupe           Dedupe        // the default for its tools
	KeyFormat        string        // one of the constants below, or empty if the file does not say
	KeyLifetime      time.Duration // how long it remembers a key, or a reference for a lookup
	ClockError       time.Duration // the most that two clocks may differ
	StatesClockError bool          // that is the file's word, and not the default
	// RemembersRefusals says that a key which was refused once never takes effect.
	// That lets a refusal that follows an unanswered request count as final, where it is otherwise parked in doubt. The gain was not
	// measured. It is off because the first request could still take effect. Turn it on if a key that was refused once never does. See
	// journal/exactly-once.md.
	RemembersRefusals bool

	HTTP     HTTP // also of an MCP server that has a URL
	Postgres Postgres
	SMTP     SMTP
	MCP      MCP
	Evidence Evidence // the default for its writes

	// Secrets are the values that its settings took from the environment, which no error may quote.
	// Credentials are those of them, or the parts of them, that no result may hold either.
	Secrets, Credentials []string
	// Keys are the values whose place or variable is named like a credential's. They are secret even if they are short.
	Keys              []string
	public            []string // the variables that are plain settings
	secretInURL       bool     // another variable gives some of its path or query
	function          string   // of a hosted service: its name without its version
	refusal           refusal  // of its buffered writes
	declaresDedupe    bool
	statesKeyLifetime bool
	trustsNetwork     bool // the user's word that its credentials may travel without verified TLS
	keepsDocuments    bool // runtime.records names it

	optional optionalArguments // of a hosted function, as is
	result   resultSchema
}

// The kinds of service.
const (
	DriverHTTP     = "http"
	DriverPostgres = "postgres"
	DriverSMTP     = "smtp"
	DriverMCP      = "mcp"
	DriverEmbedded = "embedded" // no file can name it: see documents.go
	DriverWorker   = "worker"   // a function that workers have declared
)

// The formats of idempotency keys.
const (
	KeyUUID   = "uuid"
	KeyQuoted = "quoted" // a UUID, which its header has in quotes
	KeyShort  = "short"  // 25 letters and digits
)

// Dedupe is the help that a service gives towards delivering exactly once.
type Dedupe string

// The kinds of help. Records need none, since their writes name a version.
const (
	DedupeKey    Dedupe = "key"    // a repeated key gets the first answer again
	DedupeLookup Dedupe = "lookup" // it drops late requests, and can say whether it saw one
	DedupeNone   Dedupe = "none"
)

// Records is a collection of JSON records, or of accounts. The resource of one
// is Name + "/" + its key.
type Records struct {
	Name    string
	Service *Service
	// Account says that they are balances, changed by reversible entries.
	Account bool
	// SoleWriter is the user's word that only Sluice makes entries on these accounts, and that the service takes no fees.
	SoleWriter  bool
	undoRefusal refusal // of an account's entries
	exactBounds bool    // the user's word that the service has no bound but the tools' min and max
	Terms       uint64  // as in Tool
	// QueueReads says whether an exact read waits for older workflows that have read the record. If nil, gateways learn it.
	QueueReads *bool
	// Chains lets a repair have the value that the commits before it will leave: see parseChains.
	Chains bool
	// UnitAdds are the tools for which a check of one of these records reports its headroom.
	UnitAdds []UnitAdd

	// Documents says that it names no service, and Index lists the fields by which it can then be searched.
	Documents bool
	Index     []string
	approval  time.Duration
	scans     map[string]*Tool // in PostgreSQL, by kind and field

	Promising Promising
	Table     *SQLTable // for PostgreSQL, in place of all that follows but Reader
	Reader    *Tool     // stands for a read of that table, when its database is asked what a tool uses. Nobody can call it

	Load  *Request
	Store *Request       // nil for accounts, as is
	Write *template.JSON // one element of {@writes}
	// Gather is how long a write waits for others to share its request.
	Gather time.Duration
	// Where these are in the service's answers. An account's value is its balance.
	KeyPath, ValuePath, VersionPath string
}

// Tier says what becomes of a call at the commit and at an abort.
type Tier int

// The tiers, as the README has them.
const (
	Read Tier = iota
	Bufferable
	Reversible
	Irreversible
)

var tierNames = []string{"read", "bufferable", "reversible", "irreversible"}

func (t Tier) String() string { return tierNames[t] }

// Tool is one kind of call that a workflow can make.
type Tool struct {
	Name        string
	Description string
	// Terms is a digest of all that decides what a call of it does: see terms.go.
	Terms   uint64
	Service *Service
	Tier    Tier
	Records *Records // nil for an opaque tool
	// Searches is the collection in which it finds records, or nil.
	Searches *Records
	// ScansDocuments is true for the statement behind a search.
	ScansDocuments bool
	// Unlisted says that it came with a collection of documents, or is a draw. It is for code, and no model is shown it.
	Unlisted bool
	IsDraw   bool // see draw.go
	// Hold is a reversible opaque tool that runs at the call, with the same arguments.
	Hold *Tool
	// Lifetime is how long the service keeps a reversible tool's effect, or 0 for ever.
	Lifetime time.Duration
	// LateUndo says what becomes of an undo once that lifetime may be over. It is empty if the tool does not say.
	LateUndo LateUndo
	// UndoLeavesTrace says that the service still shows a reversible tool's call after its undo. It is true if the tool does not say.
	UndoLeavesTrace bool
	// NeverReturnsUndone says that the service makes anew every such call that it accepts, and never answers with one that was undone.
	NeverReturnsUndone bool
	statesTrace        bool
	// CommutesWith is sorted, and lists a tool if either of the two declares the other.
	CommutesWith []string
	// Ordered says that a held tool's effects go out after all earlier ones on their resources.
	Ordered bool
	// Decides says that an irreversible call is sent before the commit, which happens only if the service accepts it.
	Decides bool
	// Rechecked says that a read is made again in its workflow's SQL transaction, and must get the same answer.
	Rechecked bool
	// ReadCollections has those whose tables its statement names, if it is such a read.
	ReadCollections []string
	// Isolation says how an opaque read stands to its workflow. It is empty if the tool does not say, which means Claim.
	Isolation Isolation
	// Completes says that it is the tool of a Call.Completion, or with Checks of a Call.WorkerCheck.
	Completes, Checks bool
	// Retired says that workflows may no longer call it, though what is owed is delivered and undone.
	Retired bool
	// Repeat says that a second call with the same arguments is meant to take effect too.
	Repeat bool
	// Approval is how long a run that uses it may wait for a person's yes, or 0 if it needs none.
	Approval   time.Duration
	thresholds []threshold // if there are any, only a run that passes one needs it

	Dedupe  Dedupe
	Request *Request // nil for a record tool, except an account's add
	Undo    *Request // for the reversible tier

	unversioned                  string // the name that tokens know a hosted function by
	undoCommutes, answerCommutes bool
	serializedWith               []string // named in commutes_with, to no effect

	schema                              *schema
	maxArguments                        int
	resources                           []*template.Text
	declaresResources, declaresLifetime bool
	declaresDedupe                      bool
	inheritsResources                   bool    // it is one tool's hold, and touches what that does
	refusal                             refusal // of a held tool
	order                               *template.Text
	op                                  *operation

	ownRows        bool   // see Promising.OwnRows
	sparesRecords  bool   // its statement neither reads nor changes a collection of documents
	readsDocuments string // see noteDocumentsRead

	impliesOrder     bool   // its order comes from its resources: see laneorder.go
	termsIfUnordered uint64 // what Terms would be if it had no rival
}

// Held reports whether a call is kept until the commit and answered with a placeholder.
func (t *Tool) Held() bool {
	return t.Records == nil && (t.Tier == Bufferable || t.Tier == Irreversible)
}

// Blind reports whether the answer to a valid call is known without asking anyone.
func (t *Tool) Blind() bool {
	if t.Records != nil {
		return t.op.kind == wire.Op_PUT || t.op.kind == wire.Op_DELETE || t.op.blind
	}
	return t.Held() && t.Hold == nil
}

// Settings returns the part of the configuration that the replicas need.
func (c *Catalog) Settings() *wire.Settings {
	settings := &wire.Settings{
		LeaseUs:         c.Runtime.Lease.Microseconds(),
		RelayLeaseUs:    c.Runtime.RelayLease.Microseconds(),
		IdleUs:          c.Runtime.Idle.Microseconds(),
		BudgetUs:        c.Runtime.Budget.Microseconds(),
		QueueUs:         c.Runtime.Queue.Microseconds(),
		RecordMemoryUs:  c.Runtime.RecordMemory.Microseconds(),
		OutcomeMemoryUs: c.Runtime.OutcomeMemory.Microseconds(),
		IdMemoryUs:      c.Runtime.IDMemory.Microseconds(),
		MaxOpen:         uint32(c.Runtime.MaxClusterOpen),
		MaxKeptMib:      uint32(c.Runtime.MaxKeptMiB),
		MaxApprovals:    uint32(c.Runtime.MaxApprovals),
		Routes:          c.routes(),
		Embedded:        c.embeddedCollections(),
		Workflows:       c.workflowLimits(),
		Schedules:       c.describeSchedules(),
	}
	for _, records := range inOrder(c.Records) {
		if records.SoleWriter {
			settings.SoleWriter = append(settings.SoleWriter, records.Name)
		}
	}
	for _, service := range inOrder(c.Services) {
		settings.Services = append(settings.Services, &wire.ServiceLimits{
			Name:          service.Name,
			Concurrency:   uint32(service.Concurrency),
			MaxBacklog:    uint64(service.MaxBacklog),
			DrainRate:     uint32(service.DrainRate),
			PerSecond:     service.Rate.PerSecond,
			KeyLifetimeMs: service.KeyLifetime.Milliseconds(),
			Mixed:         c.isMixed(service),
			Definition:    service.Definition,
			Url:           service.Postgres.URLDigest,
		})
	}
	return settings
}

// isMixed reports whether a service gets requests both before a commit and after it.
func (c *Catalog) isMixed(service *Service) bool {
	var before, after bool
	for _, tool := range c.Tools {
		switch {
		case tool.Service != service || tool.Tier == Read:
		case tool.Tier == Reversible || tool.Decider() != "":
			before = true
		default:
			after = true
		}
	}
	return before && after
}

// List describes the tools to agents, by name.
func (c *Catalog) List() []*api.Tool {
	var tools []*api.Tool
	for _, tool := range inOrder(c.Tools) {
		if !tool.Unlisted {
			tools = append(tools, tool.Describe())
		}
	}
	return tools
}

// Describe returns a tool's entry in the list.
func (t *Tool) Describe() *api.Tool {
	return &api.Tool{
		Name:          t.Name,
		Description:   t.Description,
		Tier:          t.Tier.String(),
		SchemaJson:    t.schema.source,
		Blind:         t.Blind(),
		Held:          t.Held() && !t.Draws(),
		NeedsApproval: t.Approval > 0,
		Repeat:        t.Repeat || t.overwrites(),
		Snapshot:      t.Isolation == Snapshot,
		Collection:    t.Collection(),
		Hosted:        t.Request != nil && t.Request.Hosted,
	}
}

// overwrites reports whether a tool is a record's put or delete, of which a repeat doubles nothing.
func (t *Tool) overwrites() bool {
	return t.op != nil && (t.op.kind == wire.Op_PUT || t.op.kind == wire.Op_DELETE)
}

func inOrder[T any](byName map[string]T) []T {
	values := make([]T, 0, len(byName))
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		values = append(values, byName[name])
	}
	return values
}
