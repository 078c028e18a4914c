package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A worker's declaration becomes a table like those of the file, and is parsed with them.
// So it is checked, and guarded while effects are owed, by the same rules.

// MaxHostedAnswer is the most bytes that a hosted function's result may have.
const MaxHostedAnswer = 256 << 10

// decidingTier declares an irreversible function that decides. It is a tier and not a flag, so
// that a gateway of an older release refuses the function, and does not run it after the commit.
const decidingTier = "deciding"

// Declared is what a declaration adds to a configuration.
type Declared struct {
	Table, Name string // such as "tools" and "charge-v2"
	// Function is the name that a token must allow, for a declaration that workers run. It has no version.
	Function string

	values   map[string]any // of its table
	service  map[string]any // of its hosted service, if workers run it
	contract map[string]any // all that two workers must agree on, whatever their language
	result   resultSchema
	added    []string // see added.go
}

// Describe returns what a declaration adds. Its Table is empty if the declaration is of no known kind.
func Describe(d *api.Declaration) Declared {
	switch kind := d.GetKind().(type) {
	case *api.Declaration_Tool:
		return describeTool(kind.Tool)
	case *api.Declaration_Collection:
		return describeCollection(kind.Collection)
	}
	return Declared{}
}

// Identify is Describe for a caller that needs only the names. It reads no schema.
func Identify(d *api.Declaration) Declared {
	switch kind := d.GetKind().(type) {
	case *api.Declaration_Tool:
		return identifyTool(kind.Tool)
	case *api.Declaration_Collection:
		return Declared{Table: "records", Name: kind.Collection.GetName()}
	}
	return Declared{}
}

func identifyTool(t *api.ToolDeclaration) Declared {
	d := Declared{Table: "tools", Name: t.GetName(), Function: t.GetName()}
	if t.GetVersion() > 1 {
		d.Name += fmt.Sprint("-v", t.Version)
	}
	return d
}

var versionSuffix = regexp.MustCompile(`-v([2-9]|[1-9]\d+)$`)

// Unversioned returns the function of which a tool's name is a version. That is Function, unless the
// function's own name ends like a version: "charge-v2" is the same tool as version 2 of "charge".
func (d Declared) Unversioned() string { return versionSuffix.ReplaceAllString(d.Name, "") }

func describeTool(t *api.ToolDeclaration) Declared {
	d := identifyTool(t)
	d.result, d.added = resultSchema(t.GetResultSchemaJson()), t.GetAddedArguments()
	d.service = map[string]any{
		"dedupe":             string(DedupeNone),
		"remembers_refusals": t.GetRemembersRefusals(),
		"timeout":            milliseconds(cmp.Or(t.GetTimeoutMs(), time.Minute.Milliseconds())),
		"key_lifetime":       milliseconds(cmp.Or(t.GetKeyLifetimeMs(), day.Milliseconds())),
	}
	if t.GetKeyed() {
		d.service["dedupe"] = string(DedupeKey)
	}
	resources := []any{}
	for _, resource := range t.GetResources() {
		resources = append(resources, resource)
	}
	d.values = map[string]any{"tier": t.GetTier(), "resources": resources}
	if t.GetTier() == decidingTier {
		d.values["tier"], d.values["decides"] = Irreversible.String(), true
	}
	if t.GetApprovalMs() != 0 {
		d.values["approval"] = milliseconds(t.ApprovalMs)
	}
	if len(t.GetApprovalAbove()) > 0 {
		above := map[string]any{}
		for _, threshold := range t.ApprovalAbove {
			above[threshold.Argument] = threshold.Amount
		}
		d.values["approval_above"] = above
	}
	if isolation := t.GetIsolation(); isolation != "" && isolation != string(Claim) {
		d.values["isolation"] = isolation
	}
	schema := cmp.Or(t.GetSchemaJson(), `{"type":"object"}`)
	d.contract = maps.Clone(d.values)
	maps.Copy(d.contract, d.service)
	d.contract["schema"], _ = normalSchema(schema)
	if t.GetTier() == Reversible.String() && t.UndoLeavesTrace != nil {
		d.values["undo_leaves_trace"] = *t.UndoLeavesTrace
	}
	if t.GetRepeat() {
		d.values["repeat"] = true
	}
	d.values["schema"], d.values["description"], d.values["service"] = schema, t.GetDescription(), d.Service()
	return d
}

func milliseconds(ms int64) string { return (time.Duration(ms) * time.Millisecond).String() }

// Path names the declaration as a file would.
func (d Declared) Path() string { return d.Table + "." + d.Name }

// Service returns the hosted service of a declaration that workers run, and otherwise "".
func (d Declared) Service() string {
	if d.service == nil {
		return ""
	}
	return wire.HostedService(d.Name)
}

// Contract is a digest of all that two workers must agree on.
func (d Declared) Contract() uint64 { return digest(asJSON(d.contractWithout(d.added))) }

// Difference says how d differs from an earlier declaration of the same name. It is "" if they have one contract.
func (d Declared) Difference(earlier Declared) string {
	return strings.Join(differences("", earlier.contract, d.contract), "; ")
}

// maxDifferences bounds those that a message names.
const maxDifferences = 20

func differences(path string, was, is any) (found []string) {
	wasObject, wasOK := was.(map[string]any)
	isObject, isOK := is.(map[string]any)
	if !wasOK || !isOK {
		if asJSON(was) != asJSON(is) {
			found = append(found, fmt.Sprintf("%s is %.200s here, and %.200s in the cluster", path, asJSON(is), asJSON(was)))
		}
		return found
	}
	keys := slices.Concat(slices.Collect(maps.Keys(wasObject)), slices.Collect(maps.Keys(isObject)))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		inner := fmt.Sprintf("%.300s", strings.TrimPrefix(path+"."+key, "."))
		if found = append(found, differences(inner, wasObject[key], isObject[key])...); len(found) >= maxDifferences {
			return found[:maxDifferences]
		}
	}
	return found
}

func asJSON(value any) string {
	if value == nil {
		return "absent"
	}
	text, _ := json.Marshal(value) // it holds nothing but what JSON has
	return string(text)
}

// addDeclared adds the declarations' tables to the file's, and their services to the catalog.
func (c *Catalog) addDeclared(file *table) {
	for _, declaration := range c.Declarations {
		d := Describe(declaration)
		if d.Table == "" {
			file.failf("declarations", "one is of a kind that this version of Sluice does not know")
			continue
		}
		if file.values == nil {
			file.values = map[string]any{}
		}
		if !file.has(d.Table) {
			file.values[d.Table] = map[string]any{}
		}
		switch tables, ok := file.values[d.Table].(map[string]any); {
		case !ok: // whoever reads it says so
		case tables[d.Name] != nil && declaration.GetCollection() != nil:
			addToCollection(file, d, tables[d.Name])
		case tables[d.Name] != nil:
			file.failf(d.Path(), "is both in the configuration file and declared by a worker; rename one of them")
		default:
			tables[d.Name] = d.values
		}
		if d.service != nil {
			c.Services[d.Service()] = parseHosted(d, &table{d.Path(), d.service, map[string]bool{}, file.mistakes})
		}
	}
}

// parseHosted sets no concurrency of its own. The workers' slots limit a hosted service.
func parseHosted(d Declared, t *table) *Service {
	defer t.finish()
	contract := d.Contract()
	service := &Service{
		Name: d.Service(), Driver: DriverWorker, function: d.Function, optional: optionalArgumentsOf(d.contract["schema"]),
		added:  d.arguments(func(name string) bool { return slices.Contains(d.added, name) }),
		result: d.result, Contract: contract, Definition: contract, terms: contract,
		Concurrency: 1_000_000, MaxBacklog: 5_000_000, MaxAnswer: MaxHostedAnswer,
		RetryTimeout: 30 * time.Second, RetryFor: 30 * time.Minute, ClockError: time.Second,

		Timeout:           t.duration("timeout", time.Minute, time.Millisecond, 30*day),
		KeyLifetime:       t.duration("key_lifetime", day, time.Second, 3650*day),
		Dedupe:            Dedupe(t.choice("dedupe", string(DedupeNone), string(DedupeKey), string(DedupeNone))),
		RemembersRefusals: t.flag("remembers_refusals"),
	}
	if least := 2 * (service.Timeout + service.ClockError); service.Dedupe == DedupeKey && service.KeyLifetime <= least {
		t.failf("key_lifetime", "must be more than %s, which is twice the timeout and two seconds", least)
	}
	return service
}

// Merge is the result of adding a worker's declarations to a cluster's.
type Merge struct {
	Declarations []*api.Declaration
	Changed      bool               // they are not those that the cluster has
	Differences  []string           // for each contract that is replaced, how it differs
	Replaced     []string           // the hosted services of those contracts
	Functions    []*api.Declaration // those that are new, or have a new contract
}

// MergeDeclarations adds or replaces each of a worker's declarations. With describe, it also takes their
// descriptions, and their word on repeats, where the contract is the same.
func MergeDeclarations(present, own []*api.Declaration, describe bool) Merge {
	m := Merge{Declarations: slices.Clone(present)}
	places := map[string]int{}
	for i, declaration := range present {
		places[Identify(declaration).Path()] = i
	}
	for _, declaration := range own {
		d := Describe(declaration)
		i, found := places[d.Path()]
		if !found {
			m.Declarations, m.Changed = append(m.Declarations, declaration), true
			m.noteFunction(declaration)
			continue
		}
		if collection := declaration.GetCollection(); collection != nil {
			m.growCollection(i, collection, describe)
			continue
		}
		earlier := Describe(present[i])
		if len(d.added) > len(earlier.added) { // it comes from Beside
			m.noteFunction(declaration)
		} else if difference := cmp.Or(d.Difference(earlier), d.resultDifference(earlier)); difference != "" {
			m.Differences = append(m.Differences, d.Path()+": "+difference)
			m.noteFunction(declaration)
			if earlier.Service() != "" {
				m.Replaced = append(m.Replaced, earlier.Service())
			}
		} else if declaration = reworded(present[i].GetTool(), declaration.GetTool(), describe); declaration == nil {
			continue
		}
		m.Declarations[i], m.Changed = declaration, true
	}
	return m
}

// reworded returns what takes the place of a stored function with the same contract as a worker's, or nil if that stays.
// Any worker's word on traces or on the result replaces silence, and no worker's silence replaces a word.
func reworded(stored, own *api.ToolDeclaration, describe bool) *api.Declaration {
	if !isStated(stored) && isStated(own) { // `upgrade finish` waits for this
		return &api.Declaration{Kind: &api.Declaration_Tool{Tool: own}}
	}
	next := wire.Copy(stored)
	if describe {
		next = wire.Copy(own)
		next.AddedArguments = stored.AddedArguments
	}
	next.UndoLeavesTrace = cmp.Or(next.UndoLeavesTrace, stored.UndoLeavesTrace, own.UndoLeavesTrace)
	next.ResultSchemaJson = cmp.Or(next.ResultSchemaJson, stored.ResultSchemaJson, own.ResultSchemaJson)
	if next.Description == stored.Description && next.Repeat == stored.Repeat && next.ResultSchemaJson == stored.ResultSchemaJson &&
		reflect.DeepEqual(next.UndoLeavesTrace, stored.UndoLeavesTrace) {
		return nil
	}
	return &api.Declaration{Kind: &api.Declaration_Tool{Tool: next}}
}

func isStated(function *api.ToolDeclaration) bool {
	return CheckStatedFunctions([]*api.Declaration{{Kind: &api.Declaration_Tool{Tool: function}}}) == nil
}

func (m *Merge) noteFunction(declaration *api.Declaration) {
	if declaration.GetTool() != nil {
		m.Functions = append(m.Functions, declaration)
	}
}
