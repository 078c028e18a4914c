//go:build integration

// Package docs has the tests that run the code on these pages.
package docs

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
	"sluice/sdk/scenarios"
)

// TestQuickStarts follows each page as a new user would, in an empty directory.
func TestQuickStarts(t *testing.T) {
	binary := scenarios.Build(t, "sluice/cmd/sluice")
	root, err := filepath.Abs("..")
	must(t, err)
	tools := filepath.Join(root, "internal/tools/mcpserver/testdata") // Node 22, and the Python with an MCP client
	path := strings.Join([]string{filepath.Dir(binary), tools + "/node_modules/.bin", tools + "/.venv/bin", os.Getenv("PATH")}, ":")
	// All that the pages install is on this machine already, and was verified when it came.
	env := []string{"SLUICE=" + root, "PATH=" + path, "npm_config_offline=true", "npm_config_audit=false", "GONOSUMDB=*"}
	typeCheck := `"$SLUICE/sdk/typescript/node_modules/.bin/tsc" --noEmit --strict --module nodenext --types node --typeRoots "$SLUICE/sdk/typescript/node_modules/@types" *.ts`
	for page, afterwards := range map[string]string{"go.md": "go vet", "typescript.md": typeCheck, "../examples/typescript/repair.md": typeCheck, "../examples/mcp/README.md": ""} {
		t.Run(page, func(t *testing.T) {
			t.Parallel()
			u := user{t, t.TempDir(), env}
			text, err := os.ReadFile(page)
			must(t, err)
			u.follow(strings.ReplaceAll(string(text), "127.0.0.1:7420", startLikeDev(t, binary)))
			u.run(afterwards)
		})
	}
}

func TestTheShipExampleShipsAnOrderOnce(t *testing.T) {
	t.Parallel()
	gateway := startLikeDev(t, scenarios.Build(t, "sluice/cmd/sluice"))
	ship := scenarios.Build(t, "sluice/examples/tidewater/ship") + " -gateway " + gateway
	u := user{t: t, dir: t.TempDir()}
	first, second := u.run(ship), u.run(ship)
	if !strings.HasPrefix(first, "order/17 committed") || first == second || strings.Replace(first, "false", "true", 1) != second {
		t.Errorf("the first run printed %q, and its repeat %q", first, second)
	}
}

type user struct {
	t   *testing.T
	dir string
	env []string
}

var (
	codeBlock = regexp.MustCompile("(?ms)([^\n]*)\n\n```(\\w+)\n(.*?)^```$")
	fileName  = regexp.MustCompile("^(?://|#) (\\S+)\n|`(\\S+)`:$")
)

// follow runs each sh block, and compares each text block with the output of the last.
// A console block starts the cluster, which is running already. Any other is a file,
// named by its first line or by the end of the sentence before it.
func (u user) follow(page string) {
	var output string
	blocks, compared := codeBlock.FindAllStringSubmatch(page, -1), 0
	for _, block := range blocks {
		switch sentence, language, code := block[1], block[2], block[3]; language {
		case "console":
		case "sh":
			output = u.run(code)
		case "text":
			if compared++; output != code {
				u.t.Errorf("the page shows\n%s\nbut the output is\n%s", code, output)
			}
		default:
			name := fileName.FindStringSubmatch(code + sentence)
			if name == nil {
				u.t.Fatalf("this block has no file name:\n%s", code)
			}
			must(u.t, os.WriteFile(filepath.Join(u.dir, name[1]+name[2]), []byte(code), 0o644))
		}
	}
	if compared == 0 || 2*len(blocks) != strings.Count(page, "```") {
		u.t.Errorf("found %d blocks, %d of them output, among %d fences", len(blocks), compared, strings.Count(page, "```"))
	}
}

func (u user) run(script string) string {
	cmd := exec.CommandContext(u.t.Context(), "sh", "-ec", script)
	cmd.Dir, cmd.Env, cmd.Stderr = u.dir, append(os.Environ(), u.env...), u.t.Output()
	output, err := cmd.Output()
	if err != nil {
		u.t.Fatalf("%s\n%s%v", script, output, err)
	}
	return string(output)
}

// startLikeDev starts what `sluice dev --tidewater` does, and returns a gateway's address. Its
// lease is longer, or a busy machine could add an attempt to what a page prints.
func startLikeDev(t *testing.T, binary string) string {
	w, err := workload.Load("../internal/lab/bench/demo.toml")
	must(t, err)
	urls, dir := map[string]string{}, t.TempDir()
	for _, name := range workload.ServiceNames {
		service, err := stub.NewServer(name, w, 1, dir)
		must(t, err)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		urls[name] = "http://" + listener.Addr().String()
		var serving sync.WaitGroup
		serving.Go(func() { _ = service.Serve(t.Context(), listener) })
		t.Cleanup(serving.Wait)
	}
	config := strings.Replace(string(stub.Config(w, urls, "lazy")), "[runtime]\n", "[runtime]\nlease = '1m'\n", 1)
	return scenarios.Start(t, binary, config).GatewayAddrs()[0]
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
