//go:build python

package scenarios

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// `make test-python` installs it.
const python = "../python/.venv/bin/python"

const agentWorker = "../python/tests/agent_worker.py"

func TestPythonSync(t *testing.T)    { testRunner(t, python, "../python/tests/runner.py", "sync") }
func TestPythonAsyncio(t *testing.T) { testRunner(t, python, "../python/tests/runner.py", "asyncio") }

func TestPythonSyncHost(t *testing.T)    { testHost(t, python, "../python/tests/host.py", "sync") }
func TestPythonAsyncioHost(t *testing.T) { testHost(t, python, "../python/tests/host.py", "asyncio") }

func TestPythonRecordsSync(t *testing.T) {
	testRecords(t, true, python, "../python/tests/records_runner.py", "sync")
}

func TestPythonRecordsAsyncio(t *testing.T) {
	testRecords(t, true, python, "../python/tests/records_runner.py", "asyncio")
}

func TestPythonContractSync(t *testing.T) {
	testContract(t, python, "../python/tests/contract_runner.py", "sync")
}

func TestPythonContractAsyncio(t *testing.T) {
	testContract(t, python, "../python/tests/contract_runner.py", "asyncio")
}

func TestPythonFunctionsGuide(t *testing.T) {
	testFunctionsGuide(t, "python", exec.Command(python, "-"))
}

func TestPythonDurableGuide(t *testing.T) { testDurableGuide(t, "python", exec.Command(python, "-")) }

func TestPythonTestingGuide(t *testing.T) {
	const program = "import sys; exec(sys.stdin.read()); test_a_customer_is_reminded_every_week()"
	testTestingGuide(t, "python", exec.Command(python, "-c", program))
}

func TestPythonStagesGuide(t *testing.T) {
	runGuide(t, "stages.md", "python", exec.Command(python, "-"))
}

func TestPythonPydanticAI(t *testing.T)   { testAgents(t, python, agentWorker, "pydantic_ai") }
func TestPythonLangChain(t *testing.T)    { testAgents(t, python, agentWorker, "langchain") }
func TestPythonOpenAIAgents(t *testing.T) { testAgents(t, python, agentWorker, "openai_agents") }

func TestPythonFrameworksGuide(t *testing.T) {
	t.Parallel()
	// The model of these tests speaks only chat completions.
	const program = "import agents, sys; agents.set_default_openai_api('chat_completions'); exec(sys.stdin.read())"
	for _, heading := range []string{"Pydantic AI", "LangChain", "The OpenAI Agents SDK"} {
		t.Run(heading, func(t *testing.T) {
			testFrameworksGuide(t, frameworkExample(t, heading), exec.Command(python, "-c", program))
		})
	}
}

// frameworkExample returns the tools with which docs/frameworks.md begins, and its first block under a heading.
func frameworkExample(t *testing.T, heading string) string {
	page, err := os.ReadFile("../../docs/frameworks.md")
	must(t, err)
	program := ""
	for i, section := range strings.Split(string(page), "\n## ") {
		if _, block, found := strings.Cut(section, "```python\n"); found && (i == 0 || strings.HasPrefix(section, heading)) {
			block, _, _ = strings.Cut(block, "```")
			program += block
		}
	}
	return program
}

func TestPythonBench(t *testing.T) { testBench(t, "python") }

// TestPythonSuite gives the SDK's own tests a cluster.
func TestPythonSuite(t *testing.T) {
	t.Parallel()
	binary := Build(t, "sluice/cmd/sluice")
	rig, shop := StartShop(t, binary, time.Minute, WireTool, CartTools)
	secure := secureProxy(t, rig.Gateways[0].Addr, "sesame")
	free, err := rig.Group.FreeAddr()
	must(t, err)
	cmd := exec.Command(python, "-m", "pytest", "-q", "-p", "no:cacheprovider", "../python/tests")
	cmd.Env = append(os.Environ(),
		"FUNCTIONS_GATEWAYS="+Start(t, binary, "runtime.lease = '1m'").GatewayList(), // or every agent would be given those tests' functions
		"SLUICE_BINARY="+binary, "FREE_ADDRESS="+free, "SLUICE_GATEWAY="+rig.GatewayList(), "SHOP_URL="+shop.URL,
		"SECURE_GATEWAY="+secure.Listener.Addr().String(),
		"SECURE_CA="+string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw})))
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	must(t, err)
}

// secureProxy stands before a gateway, and wants TLS and a bearer token.
func secureProxy(t *testing.T, gateway, token string) *httptest.Server {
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

func TestPythonRecordsGuide(t *testing.T) { testRecordsGuide(t, "python", ".", python, "-") }

func TestPythonRecordTools(t *testing.T) {
	testRecordTools(t, python, "-m", "pytest", "-q", "-p", "no:cacheprovider", "../python/tests/record_tools.py")
}

func TestPythonStatementThatSparesRecords(t *testing.T) {
	t.Parallel()
	auditEachRecord(t, "touches_records = false")
}

func TestPythonUnrelatedStatement(t *testing.T) {
	t.Parallel()
	auditEachRecord(t, "")
}

// auditEachRecord has one function change 100 records, and make a statement that uses none of them after each.
func auditEachRecord(t *testing.T, setting string) {
	if startDatabase == nil {
		t.Skip("it needs PostgreSQL")
	}
	const audit = "[tools.audit]\nservice = 'records'\nresources = []\nrequest = { sql = 'SELECT $1::text', params = ['{what}'] }\n"
	config := fmt.Sprintf("[runtime]\nlease = '1m'\nrecords = %q\n%s%s", startDatabase(t), audit, setting)
	cmd := exec.CommandContext(t.Context(), python, "../python/tests/audit_each_record.py")
	cmd.Env = append(os.Environ(), "SLUICE_GATEWAY="+Start(t, Build(t, "sluice/cmd/sluice"), config).GatewayList())
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestPythonWithdrawnSetting(t *testing.T) {
	t.Parallel()
	withdrawSetting(t, python, "../python/tests/withdrawn_setting.py", "function")
}

func TestPythonWithdrawnSettingBesideAFunction(t *testing.T) {
	t.Parallel()
	withdrawSetting(t, python, "../python/tests/withdrawn_setting.py", "sibling")
}

func TestPythonMoney(t *testing.T) {
	testMoneyWith(t, python, "-m", "pytest", "-q", "-p", "no:cacheprovider", "../python/tests/money.py")
}
