//go:build integration

package drivers_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice/internal/gateway/driver"
)

// `make prerequisites` installs the official SDKs here.
const (
	official     = "../../../tools/mcpserver/testdata/"
	python       = official + ".venv/bin/python"
	pythonServer = official + "server.py"
)

// officialServer is a server on one of the official SDKs, which logs its effects to a file.
type officialServer struct {
	service string // its table, [services.s]
	log     string
}

func onStdio(t *testing.T, command ...string) officialServer {
	log := filepath.Join(t.TempDir(), "effects")
	const service = "[services.s]\ndriver = 'mcp'\ntimeout = '1m'\ncommand = ['%s']\nenv.EFFECTS = %q\n"
	return officialServer{fmt.Sprintf(service, strings.Join(command, "', '"), log), log}
}

// pythonOnHTTP has the server choose its port. One that was chosen for it could be taken while Python starts.
func pythonOnHTTP(t *testing.T) officialServer {
	log := filepath.Join(t.TempDir(), "effects")
	server := exec.CommandContext(t.Context(), python, pythonServer, "http")
	server.Env = append(os.Environ(), "EFFECTS="+log)
	output, err := server.StdoutPipe()
	must(t, err)
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	var port int
	_, err = fmt.Fscanln(output, &port)
	must(t, err)
	return officialServer{fmt.Sprintf("[services.s]\ndriver = 'mcp'\ntimeout = '1m'\nurl = 'http://127.0.0.1:%d/mcp'\n", port), log}
}

func (s officialServer) want(t *testing.T, effects string) {
	t.Helper()
	if got, _ := os.ReadFile(s.log); string(got) != effects {
		t.Errorf("the server did %q, want %q", got, effects)
	}
}

func TestAnMCPErrorThatFollowsTheEffectIsNoRefusal(t *testing.T) {
	t.Parallel()
	for name, command := range map[string][]string{
		"typescript, low-level": {"node", official + "server.mjs", "low-level"},
		"typescript":            {"node", official + "server.mjs"},
		"python":                {python, pythonServer},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := onStdio(t, command...)
			const tool = "[tools.act]\nservice = 's'\nrequest.tool = "
			const declared = "refused.contains = 'card declined'\n"
			sender(t, s.service+tool+"'malformed'")("a", driver.NoAnswer, "")
			sender(t, s.service+declared+tool+"'malformed'")("a", driver.NoAnswer, "")
			s.want(t, "charge\ncharge\n")
			if len(command) == 2 {
				sender(t, s.service+tool+"'decline'")("a", driver.NoAnswer, "card declined")
				sender(t, s.service+declared+tool+"'decline'")("a", driver.Refused, "card declined")
			}
		})
	}
}

func TestAnMCPToolsLongIDIsUndoneExactly(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) officialServer{
		"stdio": func(t *testing.T) officialServer { return onStdio(t, python, pythonServer) },
		"http":  pythonOnHTTP,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			c := startCluster(t, s.service+`[tools.reserve]
				service = "s"
				tier = "reversible"
				undo_leaves_trace = false
				undo = { tool = "release", arguments.id = "{@result.result}" }`)
			if err := c.run([]call{{"reserve", nil}}, func() error { return errSecondThoughts }); err != errSecondThoughts {
				t.Fatal(err)
			}
			c.Drain(t)
			s.want(t, "reserve\nrelease 1790112233445566771\n")
		})
	}
}
