package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/api"
)

func parseStated(t *testing.T, service, rest string) *Catalog {
	t.Helper()
	c, err := Parse("f", []byte("[services.s]\n"+service+"\n"+rest))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

const (
	plainService = "url = 'http://s'\ndone = '2xx'\nkey_lifetime = '24h'\n"
	keyedService = plainService + "dedupe = 'key'\nremembers_refusals = true\n"
	anyArguments = "schema.additionalProperties = true\n"
	heldTool     = "[tools.t]\nservice = 's'\nrequest.path = '/'\n" + anyArguments
	holdTool     = "[tools.h]\nservice = 's'\ntier = 'reversible'\nundo_leaves_trace = false\nlifetime = 'forever'\nrequest.path = '/'\nundo.path = '/'\n"
	storeTool    = "[tools.t]\nrecords = 'r'\nkey = '{k}'\nop = 'put'\nvalue = 'v'\n[records.r]\nservice = 's'\nload = { path = '/', absent = { status = [404], has = ['error'] } }\n"
	creditTool   = "[tools.t]\nrecords = 'r'\nkey = '{k}'\nop = 'add'\namount = 'n'\nfee = 0\nmax = inf\nrequest.path = '/'\nundo_leaves_trace = false\nundo.path = '/'\n" +
		"[records.r]\nservice = 's'\naccount = true\nload.path = '/'\n"
	payOut      = "[tools.pay]\nservice = 's'\nnever_refuses = true\nresources = []\n" + anyArguments
	smtpService = "driver = 'smtp'\nurl = 'smtp://s'\n"
	smtpTool    = "[tools.t]\nservice = 's'\nresources = []\nrequest = { from = 'a@b.c', to = 'a@b.c', subject = 's', text = 't' }\n" + anyArguments
	sqlService  = "driver = 'postgres'\nurl = 'postgres://s/db'\n"
	sqlTool     = "[tools.t]\nservice = 's'\nrequest.sql = 'DELETE FROM t'\n"
)

func TestEachStatementIsAskedFor(t *testing.T) {
	const refused, dedupes, touches = "tools.t: must say how it can be refused", "services.s: must say how it deduplicates", "tools.t: must say what it touches"
	const none = "resources = []\n"
	const remembers, takes = "services.s: must say how long a key is remembered", "tools.t: must say what arguments"
	const lookup = "dedupe = 'lookup'\nlookup = { path = '/', found.has = ['id'], not_seen.has = ['no'] }"
	const statement = "[tools.o]\nservice = 's'\nresources = ['o/{id}']\nrequest.sql = 'DELETE FROM t'\n"
	const sqlNow = statement + "tier = 'reversible'\nundo_leaves_trace = false\nundo.sql = 'SELECT 1'"
	const sqlLater = statement + anyArguments + "tier = 'irreversible'\nnever_refuses = true"
	silent := strings.NewReplacer("key_lifetime = '24h'\n", "").Replace
	withSchema := func(schema string) string { return strings.Replace(heldTool, anyArguments, schema, 1) }
	const outlasts = "tools.t: must say what happens if an outage outlasts its hold"
	purchase := func(word, lifetime string) string {
		return heldTool + none + "hold = 'h'\n" + word + "\n" + strings.Replace(holdTool, "forever", lifetime, 1) + none + "late_undo = 'send'"
	}
	withAbsent := func(signs string) string {
		return strings.Replace(storeTool, "{ status = [404], has = ['error'] }", "[{ "+signs+" }]", 1)
	}
	for _, test := range []struct {
		service, rest string
		missing       []string
	}{
		{plainService, heldTool, []string{refused, dedupes, touches}},
		{plainService, heldTool + "retired = true", nil},
		{plainService, heldTool + "tier = 'read'", []string{"tools.t: must say what it reads"}},
		{plainService, heldTool + none + "tier = 'read'", nil},
		{sqlService, sqlTool + "tier = 'read'", nil},
		{sqlService, sqlTool + "tier = 'read'\n" + sqlNow, []string{touches}},
		{sqlService, sqlTool + "tier = 'read'\n" + sqlLater, []string{touches}},
		{sqlService, sqlTool + none + "tier = 'read'\n" + sqlNow, nil},
		{sqlService, sqlTool + sqlNow, nil},
		{sqlService, sqlTool + sqlLater, []string{touches}},
		{silent(keyedService), heldTool + none + "tier = 'read'", nil},
		{silent(keyedService), heldTool + none + "never_refuses = true", []string{remembers}},
		{silent(keyedService), heldTool + none + "never_refuses = true\ndedupe = 'none'", nil},
		{silent(plainService), heldTool + none + "never_refuses = true\ndedupe = 'key'", []string{remembers}},
		{silent(plainService) + lookup, heldTool + none + "never_refuses = true", []string{remembers}},
		{silent(plainService) + "decide.path = '/'", storeTool, []string{remembers}},
		{silent(plainService) + "never_refuses = true", storeTool + "store.path = '/'", nil},
		{silent(keyedService), creditTool + "sole_writer = true", []string{remembers}},
		{keyedService, withSchema("") + none + "never_refuses = true", []string{takes}},
		{keyedService, withSchema("schema.type = 'object'\n") + none + "may_refuse = true", []string{takes}},
		{keyedService, withSchema("schema.properties.to.type = 'string'\n") + none + "never_refuses = true", nil},
		{keyedService, withSchema("") + none + "decides = true", nil},
		{plainService + "decide.path = '/'", withAbsent("status = [404]"), []string{"records.r.load.absent: a status outside 2xx"}},
		{plainService + "decide.path = '/'", withAbsent("status = [204]"), nil},
		{plainService + "decide.path = '/'", withAbsent("has = ['gone'] }, { status = [410]"), []string{"records.r.load.absent"}},
		{keyedService, heldTool + none + "hold = 'h'\n" + holdTool, []string{"tools.h: must say what it reserves"}},
		{keyedService, heldTool + "resources = ['seat/{n}']\nhold = 'h'\n" + holdTool, nil},
		{plainService, heldTool + "tier = 'read'\nresources = ['orders/{id}']", nil},
		{plainService, heldTool + "tier = 'read'\nresources = ['orders/{id}', 'stock']", []string{`tools.t: reads all of "stock"`}},
		{plainService, heldTool + "tier = 'read'\nresources = ['stock']\nisolation = 'snapshot'", nil},
		{plainService, heldTool + none + "dedupe = 'none'\nmay_refuse = true", nil},
		{plainService, holdTool, []string{dedupes, "tools.h: must say what it touches"}},
		{keyedService, heldTool + none + "never_refuses = false\ndecides = false", []string{refused}},
		{keyedService, heldTool + none + "never_refuses = true", nil},
		{keyedService, heldTool + none + "decides = true", nil},
		{keyedService, heldTool + none + "hold = 'h'\n" + holdTool + none, nil},
		{keyedService, purchase("", "47h"), []string{outlasts}},
		{keyedService, purchase("never_refuses = true", "47h"), []string{outlasts}},
		{keyedService, purchase("", "48h"), nil},
		{keyedService, purchase("decides = true", "1h"), nil},
		{keyedService, purchase("may_refuse = true", "1h"), nil},
		{plainService, heldTool + none + "dedupe = 'none'\nhold = 'h'\n" + holdTool + none + "retired = true", []string{dedupes}}, // it is still called
		{plainService, heldTool + "retired = true\nhold = 'h'\n" + holdTool + "retired = true", nil},
		{keyedService, heldTool + none + "tier = 'bufferable'", []string{refused}},
		{keyedService + "never_refuses = true", heldTool + none + "tier = 'bufferable'", nil},
		{keyedService + "never_refuses = true", heldTool + none, []string{refused}},
		{plainService, storeTool + "store.path = '/'", []string{"services.s: must say how its writes can be refused"}},
		{plainService + "may_refuse = true", storeTool + "store.path = '/'", nil},
		{plainService + "decide.path = '/'", storeTool, nil},
		{keyedService, creditTool + "exact_bounds = true", []string{"records.r: must say what happens if another program spends a credit"}},
		{keyedService, strings.Replace(creditTool, "max =", "min = 0\nmax =", 1), []string{"records.r: must say what happens if another program spends a credit"}},
		{keyedService, strings.Replace(creditTool, "max = inf", "min = 0\nnegate = true", 1), nil},
		{keyedService, creditTool + "sole_writer = true", nil},
		{keyedService, creditTool + "never_refuses_undo = true", nil},
		{keyedService, creditTool + "sole_writer = true\n" + payOut + "request.path = '/'", []string{"tools.pay: has the request of tools.t"}},
		{keyedService, creditTool + "sole_writer = true\n" + payOut + "request.path = '/receipts'", nil},
		{smtpService, smtpTool, []string{refused, dedupes}},
		{smtpService + "dedupe = 'none'", smtpTool + "may_refuse = true", nil},
		{sqlService, sqlTool, nil},
		{sqlService, sqlTool + anyArguments + "tier = 'irreversible'", []string{refused + `: tier = "bufferable"`, touches}},
	} {
		var lines []string
		if err := parseStated(t, test.service, test.rest).CheckStated("f"); err != nil {
			lines = strings.Split(err.Error(), "\n")
		}
		if !slices.EqualFunc(lines, test.missing, func(line, want string) bool { return strings.HasPrefix(line, "f: "+want) }) {
			t.Errorf("%s\n%s\n got: %q\nwant: %q", test.service, test.rest, lines, test.missing)
		}
	}
}

func TestAKeylessServiceMustSayWhatA429Means(t *testing.T) {
	const keyless, listed = "dedupe = 'none'\n", "dedupe = 'none'\nretry_statuses = [503]\n"
	for settings, refused := range map[string]bool{
		keyless:                                  false,
		keyless + "retry_statuses = [429, 503]":  false,
		"dedupe = 'key'\nretry_statuses = [503]": false,
		listed:                                   true,
		listed + "throttled = { status = [429], body.error = 'slow' }": true,
		listed + "throttled.status = [429]":                            false,
		listed + "in_doubt.status = [429]":                             false,
		listed + "refuse_statuses = [429]":                             false,
		listed + "refused.status = [429]":                              false,
	} {
		err := parseStated(t, plainService+settings, heldTool).CheckStated("f")
		if strings.Contains(fmt.Sprint(err), "must say what a 429 means") != refused {
			t.Errorf("%s: %v", settings, err)
		}
	}
}

func TestAnEffectThatIsAGETNeedsAWordOnCaches(t *testing.T) {
	for _, c := range []struct {
		settings, tool string
		refused        bool
	}{
		{"", heldTool, false},
		{"", heldTool + "request.method = 'GET'", true},
		{"", holdTool + "undo.method = 'GET'", true},
		{"", heldTool + "tier = 'read'", false},
		{"cache_buster = '_'", heldTool + "request.method = 'GET'", false},
		{"cache_buster = ''", heldTool + "request.method = 'GET'", false},
	} {
		err := parseStated(t, keyedService+c.settings, c.tool).CheckStated("f")
		if strings.Contains(fmt.Sprint(err), "cache_buster") != c.refused {
			t.Errorf("%s\n%s: %v", c.settings, c.tool, err)
		}
	}
}

func TestAnAddMayNotMakeAListOfItsRecord(t *testing.T) {
	for field, refused := range map[string]bool{
		"stars.5": true, "2027": true, "5.stars": true, "all.-1": true, "a*": true, "lines.#": true, "": false, "stars.s5": false, "größe": false, `a\.b`: false,
		"hits@10": true, "a..b": true, "a.": true, "a.[b]": true, "!7": true, "a.99999999999": true, `ada\@home`: false, "é x-y": false,
	} {
		tool := strings.Replace(storeTool, "op = 'put'\nvalue = 'v'", "op = 'add'\namount = 'n'\nfield = '"+field+"'", 1)
		err := parseStated(t, plainService+"decide.path = '/'", tool).CheckStated("f")
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "get and put") {
			t.Errorf("the field %q: %v", field, err)
		}
	}
}

func TestTheExampleIsAllOrNothing(t *testing.T) {
	c := example(t)
	if err := c.CheckStated("the example"); err != nil || strings.Contains(c.Text, "may_refuse") || c.Tools["book"].Hold == nil {
		t.Errorf("it leaves something unstated, or accepts a refusal after the commit: %v", err)
	}
}

func TestAHoldThatIsCalledItselfHasTheResourcesOfItsTool(t *testing.T) {
	c := parseStated(t, keyedService, heldTool+"resources = ['seat/{n}']\nhold = 'h'\n"+holdTool)
	call, err := c.Tools["h"].Bind(`{"n":7}`)
	if err != nil || !slices.Equal(call.Resources, []string{"seat/7"}) {
		t.Errorf("got %v, %v", call, err)
	}
}

func TestContraryStatementsThatAnOldGatewayStoredStillLoad(t *testing.T) {
	for _, function := range []*api.ToolDeclaration{
		{Name: "f", Tier: "irreversible", Keyed: true, NoResources: true, NeverRefuses: true, MayRefuse: true},
		{Name: "f", Tier: "reversible", Keyed: true, NoResources: true, NeverRefuses: true},
		{Name: "f", Tier: "read", MayRefuse: true},
	} {
		declarations := []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: function}}}
		if _, err := ParseWith("stored", nil, declarations); err != nil {
			t.Error(err)
		}
		if MergeDeclarations(nil, declarations, true).CheckStatedFunctions() == nil {
			t.Errorf("a worker may declare %v", function)
		}
	}
}

// 0.1.0 asked for none of these statements.
func TestAStoredFunctionMayBeDeclaredAgainAsSilentAsItWas(t *testing.T) {
	silent := func(name string) []*api.Declaration {
		return []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: name, Tier: "irreversible", Keyed: true}}}}
	}
	if err := MergeDeclarations(silent("post"), silent("post"), true).CheckStatedFunctions(); err != nil {
		t.Error(err)
	}
	if err := MergeDeclarations(silent("post"), silent("other"), true).CheckStatedFunctions(); !strings.Contains(fmt.Sprint(err), "tools.other: must say how it can be refused") {
		t.Errorf("a new function got %v", err)
	}
}

// No SDK declares this tier, but the API has it.
func TestABufferableFunctionMustSayHowItCanBeRefused(t *testing.T) {
	function := &api.ToolDeclaration{Name: "f", Tier: "bufferable", Keyed: true, KeyLifetimeMs: 86_400_000, NoResources: true}
	check := MergeDeclarations(nil, []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: function}}}, true).CheckStatedFunctions
	if err := check(); !strings.Contains(fmt.Sprint(err), "must say how it can be refused") {
		t.Errorf("got %v", err)
	}
	function.NeverRefuses = true
	if err := check(); err != nil {
		t.Error(err)
	}
}

func TestAFunctionSaysWhatItReadsAndHowLongItKeepsKeys(t *testing.T) {
	for want, function := range map[string]*api.ToolDeclaration{
		"must say what it reads": {Name: "f", Tier: "read"},
		"must say how long":      {Name: "f", Tier: "reversible", Keyed: true, NoResources: true},
	} {
		declarations := []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: function}}}
		if err := CheckStatedFunctions(declarations); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%v got %v", function, err)
		}
		function.NoResources, function.KeyLifetimeMs = true, 86_400_000
		if difference := Describe(declarations[0]).Difference(Describe(&api.Declaration{Kind: &api.Declaration_Tool{
			Tool: &api.ToolDeclaration{Name: "f", Tier: function.Tier, Keyed: function.Keyed},
		}})); difference != "" || CheckStatedFunctions(declarations) != nil {
			t.Errorf("stating it changes the contract by %q, and gets %v", difference, CheckStatedFunctions(declarations))
		}
	}
}

// Otherwise a busy cluster could never take the file that its upgrade waits for.
func TestTheNewStatementsCanBeMadeWhileEffectsAreOwed(t *testing.T) {
	tools := strings.ReplaceAll(storeTool, "tools.t", "tools.put") + "store.path = '/'\n" + heldTool + "resources = []\nhold = 'h'\n" + holdTool
	silent := strings.NewReplacer("key_lifetime = '24h'\n", "", anyArguments, "", ", has = ['error']", "").Replace
	before, after := parseStated(t, silent(keyedService), silent(tools)), parseStated(t, keyedService, tools+"resources = []")
	routes := after.routes()
	after.MarkRestated(routes, before)
	after.MarkInheritance(routes, before)
	for _, route := range routes {
		if !route.Restated || route.InheritsOtherResources {
			t.Errorf("the terms change: %v", route)
		}
	}
}

func TestAFilesToolOnAFunctionsServiceMustBeStated(t *testing.T) {
	declarations := []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "f", Tier: "irreversible"}}}}
	c, err := ParseWith("f", []byte("[tools.t]\nservice = 'hosted:f'"), declarations)
	if err != nil {
		t.Fatal(err)
	}
	if err := fmt.Sprint(c.CheckStated("f")); !strings.Contains(err, "tools.t: must say how it can be refused") || strings.Contains(err, "tools.f") {
		t.Errorf("got %v", err)
	}
}
