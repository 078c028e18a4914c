//go:build integration

package mcpserver

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"sluice/sdk/scenarios"
)

// `make test` installs these.
const (
	python      = "testdata/.venv/bin/python"
	conformance = "testdata/node_modules/.bin/conformance"
)

// node is Node 22, which on other platforms must be the system's.
func node() string {
	if path, err := exec.LookPath("testdata/node_modules/.bin/node"); err == nil {
		return path
	}
	return "node"
}

func TestOfficialTools(t *testing.T) {
	t.Parallel()
	binary := scenarios.Build(t, "sluice/cmd/sluice")
	t.Run("clients", func(t *testing.T) { testClients(t, binary) })
	t.Run("hazards", func(t *testing.T) { testHazards(t, binary) })
	t.Run("conformance", func(t *testing.T) { testConformance(t, binary) })
}

// startCommand runs `sluice mcp` over HTTP, and returns its URL.
func startCommand(t *testing.T, binary string, rig *scenarios.Rig) string {
	cmd := exec.CommandContext(t.Context(), binary, "mcp", "--gateway", rig.GatewayList(), "--listen", "127.0.0.1:0")
	output, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	must(t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "MCP on "))
}

// wantStatuses is what testdata's clients print. An error has a "!".
const wantStatuses = `abort begin book charge commit email get preview put quote reserve snapshot
begin open, charge ok, book held, get ok, put ok
begin open, put ok, commit committed
commit stale!, put ok, email held, preview open, commit committed
begin open, book held, abort aborted
`

// eachClient runs a program of testdata in each language, transport and revision. check gets what it printed.
func eachClient(t *testing.T, binary, program string, rig *scenarios.Rig, shop *scenarios.Shop, check func(s stage, output string)) {
	servers := map[string][]string{"http": {startCommand(t, binary, rig)}, "stdio": {binary, "mcp", "--gateway", rig.GatewayList()}}
	program = "testdata/" + program
	for language, command := range map[string][]string{"typescript": {node(), program + ".mjs"}, "python": {python, program + ".py"}} {
		for transport, server := range servers {
			for _, version := range []string{"legacy", "2026-07-28"} {
				name := language + "-" + transport + "-" + version
				t.Run(name, func(t *testing.T) {
					cmd := exec.CommandContext(t.Context(), command[0], slices.Concat(command[1:], []string{version, name}, server)...)
					cmd.Stderr = t.Output()
					output, err := cmd.Output()
					must(t, err)
					check(stage{model: model{t: t}, rig: rig, shop: shop, name: name}, string(output))
				})
			}
		}
	}
}

func testClients(t *testing.T, binary string) {
	rig, shop := scenarios.StartShop(t, binary, time.Minute)
	eachClient(t, binary, "client", rig, shop, func(s stage, output string) {
		equal(s.t, "the statuses", output, strings.ReplaceAll(wantStatuses, ", ", "\n"))
		s.expect(21, "charge(once)", "book()", "email(ref-"+s.name+")")
	})
}

// concurrentTurns is how many times testdata's hazards send each of their turns.
const concurrentTurns = 20

func testHazards(t *testing.T, binary string) {
	rig, shop := scenarios.StartShop(t, binary, time.Minute)
	shop.OnQuote(func() { <-t.Context().Done() })
	eachClient(t, binary, "hazards", rig, shop, func(s stage, output string) {
		s.t.Log(output)
		rig.Drain(s.t)
		for i := range concurrentTurns {
			effects := shop.Effects(fmt.Sprint(s.name, "-whole-", i))
			equal(s.t, "a turn's effects", slices.Sorted(slices.Values(effects)), []string{"book()", "charge()", "email()"})
			equal(s.t, "the effects of a turn with a refusal", shop.Effects(fmt.Sprint(s.name, "-refused-", i)), []string{})
		}
		equal(s.t, "after a cancellation, it is aborted", strings.HasSuffix(output, "cancelled: aborted\n"), true)
		s.expect(10, "charge()", "refund()")
	})
}

// The other scenarios need prompts, resources, sessions, sampling, elicitation, tasks, or
// tools that return particular content, none of which this server declares.
var applicable = map[string][]string{
	"2025-11-25": {"server-initialize", "ping", "tools-list", "tools-call-error", "json-schema-2020-12", "dns-rebinding-protection"},
	"2026-07-28": {
		"server-stateless", "tools-list", "tools-call-error", "json-schema-2020-12", "dns-rebinding-protection",
		"server-sse-multiple-streams", "caching", "http-header-validation", "http-custom-header-server-validation",
	},
}

// notApplicable are the checks within those scenarios that need the same.
var notApplicable = []string{
	// A tool that needs a capability of the client.
	"sep-2575-server-rejects-undeclared-capability", "sep-2575-missing-capability-http-400",
	// Lists of prompts and resources, which server-stateless forbids a server to answer unless it declares them.
	"sep-2549-prompts-list-caching-hints", "sep-2549-resources-list-caching-hints", "sep-2549-resources-templates-list-caching-hints",
}

func testConformance(t *testing.T, binary string) {
	config, err := os.ReadFile("testdata/conformance.toml")
	must(t, err)
	url := startCommand(t, binary, scenarios.Start(t, binary, string(config)))
	connect(t, url, "") // the first request waits for a lease
	for version, names := range applicable {
		for _, name := range names {
			t.Run(version+"/"+name, func(t *testing.T) {
				passed := 0
				for _, c := range runScenario(t, url, version, name) {
					switch {
					case c.Status == "SUCCESS":
						passed++
					case (c.Status == "FAILURE" || c.Status == "WARNING") && !slices.Contains(notApplicable, c.ID):
						t.Errorf("%s: %s: %s", c.Status, c.ID, c.ErrorMessage)
					}
				}
				if t.Logf("%d checks passed", passed); passed == 0 {
					t.Fail()
				}
			})
		}
	}
}

type check struct{ ID, Status, ErrorMessage string }

func runScenario(t *testing.T, url, version, name string) (checks []check) {
	dir := t.TempDir()
	output, err := exec.CommandContext(t.Context(), node(), conformance, "server", "--url", url,
		"--spec-version", version, "--scenario", name, "--timeout", "120000", "--output-dir", dir).CombinedOutput()
	files, _ := filepath.Glob(filepath.Join(dir, "*", "checks.json"))
	if len(files) != 1 {
		t.Fatalf("the suite left no checks: %v\n%s", err, output)
	}
	text, err := os.ReadFile(files[0])
	must(t, err)
	must(t, json.Unmarshal(text, &checks))
	return checks
}
