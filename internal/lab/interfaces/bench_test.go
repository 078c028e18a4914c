//go:build python

package interfaces

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sluice/internal/lab/testbuild"
)

const config = `
	records.orders = { index = ["customer"] }
	tools.get = { records = "orders", op = "get", key = "{key}" }
	tools.put = { records = "orders", op = "put", key = "{key}", value = "value" }`

// An order has so many lines, of 60 bytes each. A search finds `found` orders.
var sizes = []int{2, 400}

const found, atOnce = 20, 8

// A runner runs n workflows of a kind, atOnce at a time.
type runner func(kind string, lines, n int) error

// BenchmarkInterfaces reports the CPU time of each process, in µs for each workflow.
func BenchmarkInterfaces(b *testing.B) {
	dir, sluice, gateway, mcp := b.TempDir(), testbuild.Sluice(b), freeAddress(b), freeAddress(b)
	must(b, os.WriteFile(filepath.Join(dir, "sluice.toml"), []byte(config), 0o644))
	b.Setenv("SLUICE_DEV", "1") // so that no caller needs to name the cluster
	serve := []string{"serve", "--cluster", "bench", "--replicas", "1=" + freeAddress(b)}
	replicaID := start(b, exec.Command(sluice, append(serve, "--id", "1", "--found", "--data", filepath.Join(dir, "data"))...))
	gatewayID := start(b, exec.Command(sluice, append(serve, "--config", filepath.Join(dir, "sluice.toml"), "--listen", gateway)...))
	inGo := startGo(b, gateway)
	mcpID := start(b, exec.Command(sluice, "mcp", "--gateway", gateway, "--listen", mcp))
	for _, err := http.Head("http://" + mcp); err != nil; _, err = http.Head("http://" + mcp) {
		time.Sleep(10 * time.Millisecond)
	}
	b.Setenv("PYTHONPATH", "../../../sdk/python/src")
	inPython, pythonID := interpret(b, "../../../sdk/python/.venv/bin/python", "../../../sdk/python/bench/interfaces.py", gateway)
	inNode, nodeID := interpret(b, "node", "../../../sdk/typescript/dist/bench/interfaces.js", gateway)

	for _, kind := range []string{"tools", "write", "read", "search"} {
		for _, lines := range sizes {
			for _, way := range []struct {
				name string
				run  runner
				pid  int
			}{
				{"go", inGo, os.Getpid()}, {"python", inPython, pythonID}, {"typescript", inNode, nodeID},
				{"http", inProcess(overHTTP("http://" + gateway)), os.Getpid()}, {"mcp", inProcess(overMCP("http://" + mcp)), mcpID},
			} {
				if kind == "search" && way.name == "mcp" {
					continue // it offers no tool that searches
				}
				b.Run(fmt.Sprintf("%s/%d/%s", kind, lines, way.name), func(b *testing.B) {
					for role, pid := range map[string]int{"client": way.pid, "gateway": gatewayID, "replica": replicaID} {
						before := cpuSeconds(b, pid)
						defer func() { b.ReportMetric((cpuSeconds(b, pid)-before)*1e6/float64(b.N), role) }()
					}
					must(b, way.run(kind, lines, b.N))
				})
			}
		}
	}
}

// interpret starts a program that answers each line of "KIND LINES N" when it has run those workflows.
func interpret(b *testing.B, interpreter string, args ...string) (_ runner, pid int) {
	cmd := exec.Command(interpreter, args...)
	cmd.Stderr = os.Stderr
	in, err := cmd.StdinPipe()
	must(b, err)
	out, err := cmd.StdoutPipe()
	must(b, err)
	answers := bufio.NewReader(out)
	return func(kind string, lines, n int) error {
		fmt.Fprintln(in, kind, lines, n)
		_, err := answers.ReadString('\n')
		return err
	}, start(b, cmd)
}

func start(b *testing.B, cmd *exec.Cmd) (pid int) {
	must(b, cmd.Start())
	b.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	return cmd.Process.Pid
}

func cpuSeconds(b *testing.B, pid int) float64 {
	process, err := procfs.NewProc(pid)
	must(b, err)
	stat, err := process.Stat()
	must(b, err)
	return stat.CPUTime()
}

func freeAddress(b *testing.B) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	defer l.Close()
	return l.Addr().String()
}

func must(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
