// Package testbuild gives tests the programs of this checkout.
package testbuild

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Variable names the environment variable in which `make test` gives the path of the sluice that it has built for all tests.
const Variable = "SLUICE_TEST_BINARY"

const sluice = "sluice/cmd/sluice"

// Sluice returns the path of the sluice command.
func Sluice(t testing.TB) string {
	t.Helper()
	return Command(t, sluice)
}

// Command returns the path of a command of this module, which it compiles unless that has been done.
func Command(t testing.TB, pkg string) string {
	t.Helper()
	if built := os.Getenv(Variable); built != "" && pkg == sluice {
		return built
	}
	binary := filepath.Join(t.TempDir(), filepath.Base(pkg))
	if out, err := exec.Command("go", "build", "-o", binary, pkg).CombinedOutput(); err != nil {
		t.Fatalf("go build %s: %v\n%s", pkg, err, out)
	}
	return binary
}
