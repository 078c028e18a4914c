// Package testbuild gives tests the programs of this checkout, and a second process of their own.
package testbuild

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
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

// Again returns a command that runs only this test or subtest, verbosely, with more variables in its environment.
func Again(t *testing.T, variables ...string) *exec.Cmd {
	parts := strings.Split(t.Name(), "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout=10m", "-test.run="+strings.Join(parts, "/"))
	child.Env = append(os.Environ(), variables...)
	return child
}
