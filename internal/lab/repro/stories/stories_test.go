//go:build repro

package stories

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
)

// Each folder has a test of its own, since CI deals whole tests out to its jobs.
func TestAdmitted(t *testing.T)    { playFolder(t, "admitted") }
func TestAssumptions(t *testing.T) { playFolder(t, "assumptions") }
func TestClients(t *testing.T)     { playFolder(t, "clients") }
func TestConnectors(t *testing.T)  { playFolder(t, "connectors") }
func TestCore(t *testing.T)        { playFolder(t, "core") }
func TestDatabases(t *testing.T)   { playFolder(t, "databases") }
func TestField(t *testing.T)       { playFolder(t, "field") }
func TestOperator(t *testing.T)    { playFolder(t, "operator") }
func TestRecord(t *testing.T)      { playFolder(t, "record") }
func TestShipper(t *testing.T)     { playFolder(t, "shipper") }
func TestStages(t *testing.T)      { playFolder(t, "stages") }
func TestStores(t *testing.T)      { playFolder(t, "stores") }

func playFolder(t *testing.T, folder string) {
	t.Parallel()
	playChosen(t, folder, func(bug string) bool { return !slices.Contains(slow, bug) })
}

func playChosen(t *testing.T, folders string, chosen func(bug string) bool) {
	scripts, err := filepath.Glob("../scripts/" + folders + "/[^_]*.py")
	if err != nil || len(scripts) == 0 {
		t.Fatalf("%d scripts are in %s: %v", len(scripts), folders, err)
	}
	open := knownbug.Listed(t, "../../../..")
	for _, script := range scripts {
		if bug := knownbug.OfScript(script); chosen(bug) {
			t.Run(bug, func(t *testing.T) {
				t.Parallel()
				play(t, script, slices.Contains(open, bug) && !knownbug.FailPlainly())
			})
		}
	}
}

const passed, showedItsBug = 0, 1

func play(t *testing.T, script string, expectsBug bool) {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	launcher := exec.CommandContext(t.Context(), "python3", "-B", "../scripts/launch.py", strings.TrimPrefix(script, "../scripts/"))
	launcher.Stdout, launcher.Stderr, launcher.WaitDelay = output, output, time.Minute
	launcher.Cancel = func() error { return launcher.Process.Signal(syscall.SIGTERM) }
	err = launcher.Run()
	said, _ := os.ReadFile(output.Name())
	switch code := launcher.ProcessState.ExitCode(); {
	case code == passed && !expectsBug:
	case code == showedItsBug && expectsBug:
		t.Log("it fails as expected, because its bug is open")
	case code == passed && slices.Contains(racy, knownbug.OfScript(script)):
		t.Log("its open bug has not shown this time")
	case code == passed:
		t.Errorf("the script of an open bug has passed: if the bug is fixed, delete its line in README.md or journal/open-bugs.md\n%s", said)
	default:
		t.Errorf("%v\n%s", err, said)
	}
}
