//go:build integration

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"sluice/internal/lab/figures"
	"sluice/internal/lab/history"
	"sluice/internal/lab/testbuild"
	"sluice/internal/transport/wire"
)

// releaseAt has the commit that was released with each earlier protocol level. The tests need a clone that has them.
var releaseAt = map[int]string{
	2: "1ecd375e0281c6110e34ce47b727f1a4f60433b8",
	3: "7b7186fe82fdd554c2dd5d9a66fe3b117b854f4f",
	4: "ae0300e56dd29f4a30d82b58853a3368d290ae27",
	5: "30ebb6639fb62812685999d27871f5d379daa9db",
	6: "0693ddeeacc732477b12a2c7175097a5143f96fb",
}

// buildRelease returns the executable of a commit, and the directory of its source.
func buildRelease(t *testing.T, commit string) (binary, source string) {
	source = t.TempDir()
	execute(t, "git", "-C", "../..", "archive", "--output", source+"/source.tar", commit)
	execute(t, "tar", "-C", source, "-xf", source+"/source.tar")
	execute(t, "go", "-C", source, "build", "-trimpath", "-o", "sluice", "./cmd/sluice")
	return filepath.Join(source, "sluice"), source
}

func execute(t *testing.T, command ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
}

func TestALoadedClusterIsUpgradedNodeByNode(t *testing.T) { upgradeUnderLoad(t, "stub") }

func TestALoadedClusterWithADatabaseIsUpgradedNodeByNode(t *testing.T) {
	upgradeUnderLoad(t, "postgres")
}

func upgradeUnderLoad(t *testing.T, inventory string) {
	const from = wire.Level - 1
	older, _ := buildRelease(t, releaseAt[from])
	out := filepath.Join(t.TempDir(), "run")
	execute(t, testbuild.Sluice(t), "bench", "testdata/upgrade.toml", "--upgrade-from", older,
		"--homes", "1", "--gateways", "2", "--inventory", inventory, "--out", out)

	report, err := figures.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	if n := report.Workflows; report.Violations+report.InDoubt+n.Failed+n.Lost != 0 || n.Committed == 0 {
		t.Errorf("with seed %d: %+v, %d violations, %d in doubt", report.Seed, n, report.Violations, report.InDoubt)
	}
	manifest, err := history.ReadManifest(out)
	if err != nil {
		t.Fatal(err)
	}
	const nodes, putBack = 3 + 3 + 2, 2
	raised := fmt.Sprintf("the protocol level went from %d to %d", from, wire.Level)
	if len(manifest.Faults) != nodes+putBack || !slices.Contains(manifest.Notes, raised) {
		t.Errorf("it made %d restarts, and noted %q", len(manifest.Faults), manifest.Notes)
	}
}
