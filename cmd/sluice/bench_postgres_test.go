//go:build integration

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sluice/internal/lab/figures"
	"sluice/internal/lab/testbuild"
)

func TestBenchKeepsEveryPromiseOnADatabaseThatRefusesAndIsKilled(t *testing.T) {
	benchOnPostgres(t, "testdata/postgres-kill.toml")
}

func TestBenchKeepsEveryPromiseOnTwoDatabasesThatLoseAZoneAndAPrimary(t *testing.T) {
	t.Parallel()
	benchOnPostgres(t, "testdata/two-databases.toml")
}

func benchOnPostgres(t *testing.T, file string) {
	binary, out := testbuild.Sluice(t), filepath.Join(t.TempDir(), "run")
	bench := exec.CommandContext(t.Context(), binary, "bench", file, "--inventory", "postgres", "--seed", "1", "--out", out)
	if output, err := bench.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", bench, err, output)
	}
	report, err := figures.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	putAway := report.Shapes["put-away"].Workflows
	if report.InDoubt != 0 || putAway.Committed == 0 || putAway.Declined == 0 || report.Verdict.Outside == 0 {
		t.Errorf("want commits, refusals and outside changes, with nothing in doubt:\n%v", report)
	}
}

// The commands are those of "Databases and a zone" in internal/lab/README.md.
func TestARunInPartsLosesAZoneAndAPrimary(t *testing.T) {
	t.Parallel()
	m, ctx := newMachines(t), t.Context()
	collector, inventory, ledger, standby, carrier, email := m.free(), m.free(), m.free(), m.free(), m.free(), m.free()
	gateways, replicas := []string{m.free(), m.free()}, []string{m.free(), m.free(), m.free()}
	file, to := "--workload testdata/two-databases.toml", "--collector "+collector
	services := fmt.Sprintf("--stubs carrier=http://%s,email=http://%s --databases inventory=%s,ledger=%s+%s", carrier, email, inventory, ledger, standby)
	run, inZone := file+" --seed 1 --gateways "+strings.Join(gateways, ","), fmt.Sprintf("in-zone %s %s", to, file)

	collect := m.start(ctx, "collect %s/c --listen %s %s %s --parts 2", m.dir, collector, run, services)
	m.start(ctx, "database inventory %s %s --listen %s --out %s/i", to, file, inventory, m.dir)
	m.start(ctx, "database ledger %s %s --listen %s --out %s/l1", to, file, ledger, m.dir)
	m.start(ctx, "database ledger %s %s --listen %s --out %s/l2 --follow %s", to, file, standby, m.dir, ledger)
	m.start(ctx, "stub carrier %s %s --seed 1 --listen %s --out %s/s", to, file, carrier, m.dir)
	m.start(ctx, "stub email %s %s --seed 1 --listen %s --out %s/s", to, file, email, m.dir)
	config, err := exec.Command(m.binary, strings.Fields("stub-config "+file+" "+services)...).Output()
	m.must(err)
	m.must(os.WriteFile(filepath.Join(m.dir, "sluice.toml"), config, 0o644))
	serve := fmt.Sprintf("%s serve --cluster bench --replicas 1=%s,2=%s,3=%s", m.binary, replicas[0], replicas[1], replicas[2])
	for i, addr := range replicas {
		m.start(ctx, "%s --if-leader %s -- %s monitor replica %s --name r%d -- %s --data %s/r%[5]d --id %[5]d --found", inZone, addr, m.binary, to, i+1, serve, m.dir)
	}
	for i, zone := range []string{"", inZone + " -- " + m.binary} {
		m.start(ctx, "%s monitor gateway %s --name g%d -- %s --config %s/sluice.toml --listen %s", zone, to, i+1, serve, m.dir, gateways[i])
		m.start(ctx, "%s worker %s %s --out %s/w%d --part %[5]d/2", zone, to, run, m.dir, i+1)
	}
	m.start(ctx, "worker %s %s --caller --out %s/caller", to, run, m.dir)
	m.must(collect.Wait())

	report, err := figures.Read(filepath.Join(m.dir, "c"))
	m.must(err)
	faults := map[string]int{}
	for _, recovery := range report.Recoveries {
		faults[recovery.Do]++
	}
	_, err = os.Stat(filepath.Join(m.dir, "c/workers/workers-2.2.log"))
	if n := report.Workflows; err != nil || n.Committed == 0 || n.Failed+n.Lost > 0 || report.Verdict.Outside == 0 || faults["failover"] != 1 || faults["kill"] < 2 {
		t.Errorf("want commits and outside changes through a failover and the kill of a leader, a gateway and a worker (%v):\n%v", err, report)
	}
}
