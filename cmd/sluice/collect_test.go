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

// The commands are those of "On separate machines" in docs/bench.md, with a directory in place of each machine.
func TestARunInPartsIsCollectedAndChecked(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	binary, config, reportPath := testbuild.Sluice(t), filepath.Join(dir, "sluice.toml"), filepath.Join(dir, "report.json")
	ports, _, err := cluster.NewGroup(t.Context(), binary, dir)
	must(err)
	free := func() string {
		addr, err := ports.FreeAddr()
		must(err)
		return addr
	}
	collector, gateway, env := free(), free(), os.Environ()
	start := func(ctx context.Context, format string, args ...any) *exec.Cmd {
		cmd := exec.CommandContext(ctx, binary, strings.Fields(fmt.Sprintf(format, args...))...)
		cmd.Env, cmd.Stdout, cmd.Stderr = env, t.Output(), t.Output()
		must(cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	const file, size = "--workload testdata/parts.toml", "--ramp 20,40 --step 1500ms"
	ctx, on := t.Context(), func(machine string) string { return "--collector " + collector + " --machine " + machine }

	var stubs, frontends []string
	for _, service := range workload.ServiceNames {
		addr, frontend := free(), free()
		stubs, frontends = append(stubs, service+"=http://"+addr), append(frontends, service+"="+frontend)
		env = append(env, strings.ToUpper(service)+"_URL=http://"+frontend)
		start(ctx, "stub %s %s %s --seed 1 --listen %s --out %s/s", service, on("s"), file, addr, dir)
	}
	start(ctx, "stub-frontend %s --stubs %s --listen %s", on("f"), strings.Join(stubs, ","), strings.Join(frontends, ","))
	serve := fmt.Sprintf("%s serve --cluster parts --replicas 1=%s,2=%s,3=%s", binary, free(), free(), free())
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
