//go:build integration

package scenarios

import (
	"crypto/tls"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestTypeScript(t *testing.T) { testRunner(t, "node", compiled(t, "runner.js")) }

func TestTypeScriptContract(t *testing.T) {
	testContract(t, "node", compiled(t, "contract_runner.js"))
}

func TestTypeScriptHost(t *testing.T) { testHost(t, "node", compiled(t, "host.js")) }

func TestTypeScriptRecords(t *testing.T) {
	testRecords(t, true, "node", compiled(t, "records_runner.js"))
}

// The example has no type annotations, so Node runs it as it is.
func TestTypeScriptFunctionsGuide(t *testing.T) {
	node := exec.Command("node", "--input-type=module")
	node.Dir = "../typescript"
	testFunctionsGuide(t, "ts", node)
}

func TestTypeScriptDurableGuide(t *testing.T) {
	node := exec.Command("node", "--input-type=module")
	node.Dir = "../typescript"
	testDurableGuide(t, "ts", node)
}

func TestTypeScriptTestingGuide(t *testing.T) {
	node := exec.Command("node", "--input-type=module")
	node.Dir = "../typescript"
	testTestingGuide(t, "ts", node)
}

func TestTypeScriptFixture(t *testing.T) {
	t.Parallel()
	config := filepath.Join(t.TempDir(), "sluice.toml")
	must(t, os.WriteFile(config, []byte("runtime.lease = '1m'"), 0o600))
	cmd := exec.CommandContext(t.Context(), "node", compiled(t, "testing.test.js"))
	cmd.Env = append(os.Environ(), "SLUICE_BINARY="+Build(t, "sluice/cmd/sluice"), "CONFIG="+config)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestTypeScriptStagesGuide(t *testing.T) {
	node := exec.Command("node", "--input-type=module")
	node.Dir = "../typescript"
	runGuide(t, "stages.md", "ts", node)
}

func TestTypeScriptVercelAI(t *testing.T) { testAgents(t, "node", compiled(t, "agent_worker.js")) }

func TestTypeScriptFrameworksGuide(t *testing.T) {
	t.Parallel()
	node := exec.Command("node", "--input-type=module")
	node.Dir = "../typescript"
	testFrameworksGuide(t, guideCode(t, "frameworks.md", "ts"), node)
}

func TestTypeScriptBench(t *testing.T) { testBench(t, "typescript") }

// TestTypeScriptClient runs the SDK's own tests, of what the scenarios' protocol cannot say.
func TestTypeScriptClient(t *testing.T) {
	t.Parallel()
	rig, shop := StartShop(t, Build(t, "sluice/cmd/sluice"), time.Minute, WireTool)
	guarded := guardWithTLS(t, rig.GatewayAddrs()[0], "open sesame")
	cmd := exec.CommandContext(t.Context(), "node", compiled(t, "client.test.js"))
	cmd.Env = append(os.Environ(), "GATEWAYS="+rig.GatewayList(), "SHOP="+shop.URL, "TLS_GATEWAY="+guarded.Listener.Addr().String(),
		"TLS_CA="+string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: guarded.Certificate().Raw})))
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// TestTypeScriptRules runs the SDK's own tests of each rule of the contract.
func TestTypeScriptRules(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"handles", "records", "sloppy", "steps", "ai", "agent_ends", "agent_errors", "bundle", "values", "same_value", "fidelity", "fractions", "held", "durable", "tries", "woke", "approver", "releases"} {
		t.Run(name, func(t *testing.T) { testInShop(t, name+".test.js", time.Minute) })
	}
}

func TestTypeScriptOutdatedWorker(t *testing.T) { testInShop(t, "outdated.test.js", 3*time.Second) }

func TestTypeScriptRepeats(t *testing.T) { testInShop(t, "repeats.test.js", time.Minute, CartTools) }

// testInShop gives one file of the SDK's own tests a cluster and a shop.
func testInShop(t *testing.T, file string, lease time.Duration, moreTools ...string) {
	t.Parallel()
	rig, shop := StartShop(t, Build(t, "sluice/cmd/sluice"), lease, moreTools...)
	cmd := exec.CommandContext(t.Context(), "node", compiled(t, file))
	cmd.Env = append(os.Environ(), "GATEWAYS="+rig.GatewayList(), "SHOP="+shop.URL)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// TestTypeScriptUnderFaults kills the gateways and the leader under a load, and checks what it was told.
func TestTypeScriptUnderFaults(t *testing.T) {
	t.Parallel()
	rig, shop := StartShop(t, Build(t, "sluice/cmd/sluice"), time.Minute)
	cmd := exec.CommandContext(t.Context(), "node", compiled(t, "load.js"), rig.GatewayList())
	var committed strings.Builder
	cmd.Stdout, cmd.Stderr = &committed, t.Output()
	stop, err := cmd.StdinPipe()
	must(t, err)
	must(t, cmd.Start())
	progress := func() {
		before := shop.Value("counter")
		Await(t, "more commits", func() bool { return shop.Value("counter") > before+20 })
	}
	for _, gateway := range rig.Gateways {
		progress()
		rig.Restart(t, gateway)
	}
	Await(t, "a leader to kill", func() bool {
		progress()
		leader := rig.Leader(t.Context())
		if leader != nil {
			leader.Kill()
		}
		return leader != nil
	})
	progress()
	must(t, stop.Close())
	must(t, cmd.Wait())

	rig.Drain(t)
	orders := strings.Fields(committed.String())
	equal(t, "the counter", shop.Value("counter"), 10+len(orders))
	for _, order := range orders {
		effects := strings.Join(shop.Effects(order), "")
		paid := strings.Count(effects, "charge") - strings.Count(effects, "refund")
		equal(t, "payments and bookings of "+order, []int{paid, strings.Count(effects, "book")}, []int{1, 1})
	}
}

// compiled returns the path of a program in the SDK's test directory. It lists the SDK's
// files, which tells go test not to reuse a result from before they changed.
func compiled(t *testing.T, program string) string {
	if err := filepath.WalkDir("../typescript/dist", func(_ string, _ os.DirEntry, err error) error { return err }); err != nil {
		t.Fatalf("run `make typescript` first: %v", err)
	}
	return "../typescript/dist/test/" + program
}

// guardWithTLS puts a proxy before a gateway, which lets in only those who have the token.
func guardWithTLS(t *testing.T, gateway, token string) *httptest.Server {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+token {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	server.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}} // as an ingress offers
	server.StartTLS()
	t.Cleanup(server.Close)
	return server
}

func TestTypeScriptRecordsGuide(t *testing.T) {
	testRecordsGuide(t, "ts", "../typescript", "node", "--input-type=module")
}

func TestTypeScriptRecordTools(t *testing.T) {
	testRecordTools(t, "node", compiled(t, "record_tools.test.js"))
}

func TestTypeScriptWithdrawnSetting(t *testing.T) {
	t.Parallel()
	withdrawSetting(t, "node", compiled(t, "withdrawn_setting.js"), "function")
}

func TestTypeScriptWithdrawnSettingBesideAFunction(t *testing.T) {
	t.Parallel()
	withdrawSetting(t, "node", compiled(t, "withdrawn_setting.js"), "sibling")
}

func TestTypeScriptMoney(t *testing.T) { testMoneyWith(t, "node", compiled(t, "money.test.js")) }
