package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/figures"
	"sluice/internal/lab/testbuild"
	"sluice/internal/lab/workload"
)

// machines stands for those of a run in parts.
type machines struct {
	t           *testing.T
	binary, dir string
	env         []string
	ports       *cluster.Group
}

func newMachines(t *testing.T) *machines {
	m := &machines{t: t, binary: testbuild.Sluice(t), dir: t.TempDir(), env: os.Environ()}
	var err error
	m.ports, _, err = cluster.NewGroup(t.Context(), m.binary, m.dir)
	m.must(err)
	return m
}

func (m *machines) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *machines) free() string {
	addr, err := m.ports.FreeAddr()
	m.must(err)
	return addr
}

func (m *machines) start(ctx context.Context, format string, args ...any) *exec.Cmd {
	cmd := exec.CommandContext(ctx, m.binary, strings.Fields(fmt.Sprintf(format, args...))...)
	cmd.Env, cmd.Stdout, cmd.Stderr = m.env, m.t.Output(), m.t.Output()
	if cmd.Args[1] == "database" { // which has data to remove
		cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	}
	m.must(cmd.Start())
	m.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

// The commands are those of "On separate machines" in internal/lab/README.md, with a directory in place of each machine.
func TestARunInPartsIsCollectedAndChecked(t *testing.T) {
	t.Parallel()
	m := newMachines(t)
	must, free, start, binary, dir := m.must, m.free, m.start, m.binary, m.dir
	collector, gateway, config, reportPath := free(), free(), filepath.Join(dir, "sluice.toml"), filepath.Join(dir, "report.json")
	const file, size = "--workload testdata/parts.toml", "--ramp 20,40 --step 1500ms"
	ctx, on := t.Context(), func(machine string) string { return "--collector " + collector + " --machine " + machine }

	var stubs, frontends []string
	for _, service := range workload.ServiceNames {
		addr, frontend := free(), free()
		stubs, frontends = append(stubs, service+"=http://"+addr), append(frontends, service+"="+frontend)
		m.env = append(m.env, strings.ToUpper(service)+"_URL=http://"+frontend)
		start(ctx, "stub %s %s %s --seed 1 --listen %s --out %s/s", service, on("s"), file, addr, dir)
	}
	start(ctx, "stub-frontend %s --stubs %s --listen %s", on("f"), strings.Join(stubs, ","), strings.Join(frontends, ","))
	serve := fmt.Sprintf("%s serve --cluster bench --replicas 1=%s,2=%s,3=%s", binary, free(), free(), free())
	for id := 1; id <= 3; id++ {
		start(ctx, "monitor replica %s -- %s --id %d --data %s/r%[3]d --found", on(fmt.Sprint("r", id)), serve, id, dir)
	}
	content, err := exec.Command(binary, strings.Fields("stub-config "+file)...).Output()
	must(err)
	must(os.WriteFile(config, content, 0o644))
	start(ctx, "monitor gateway %s -- %s --config %s --listen %s", on("g"), serve, config, gateway)
	run := fmt.Sprintf("%s %s --gateways %s --seed", file, size, gateway)
	collect := start(ctx, "collect %s/c --listen %s %s 1 --stubs %s --parts 2 --p99-limit 1h --report %s",
		dir, collector, run, strings.Join(stubs, ","), reportPath)
	if start(ctx, "worker %s %s 2 --part 1/2 --out %s/other", on("w"), run, dir).Wait() == nil {
		t.Error("a worker with another seed was let in")
	}
	for part := 1; part <= 2; part++ {
		start(ctx, "worker %s %s 1 --part %d/2 --out %s/w", on("w"), run, part, dir)
	}
	must(collect.Wait())

	var report figures.Report
	data, err := os.ReadFile(reportPath)
	must(err)
	must(json.Unmarshal(data, &report))
	var machines []string
	for _, m := range report.Machines {
		machines = append(machines, m.Name)
	}
	if report.Workflows.Committed == 0 || report.Held.Rate != 40 || !slices.Equal(machines, strings.Fields("f g r1 r2 r3 s w")) {
		t.Errorf("%+v, held %v/s, on the machines %v", report.Workflows, report.Held.Rate, machines)
	}
}
