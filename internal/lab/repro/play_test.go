//go:build repro

package repro

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"sluice/internal/lab/testbuild"
)

const checkout = "../../.."

// TestMain builds the binary that the scripts find in $SLUICE, unless one is given there.
func TestMain(m *testing.M) {
	check(os.Setenv("SLUICE", cmp.Or(os.Getenv("SLUICE"), os.Getenv(testbuild.Variable))))
	if os.Getenv("SLUICE") == "" {
		dir, err := os.MkdirTemp("", "repro")
		check(err)
		defer os.RemoveAll(dir)
		check(os.Setenv("SLUICE", filepath.Join(dir, "sluice")))
		build := exec.Command("go", "build", "-C", checkout, "-o", os.Getenv("SLUICE"), "./cmd/sluice")
		build.Stderr = os.Stderr
		check(build.Run())
	}
	scripts, err := filepath.Abs("scripts")
	check(err)
	check(os.Setenv("SCRIPTS", scripts))
	sdk, err := filepath.Abs(checkout + "/sdk/python")
	check(err)
	check(os.Setenv("PYTHON", sdk+"/.venv/bin/python")) // for the scripts that use the SDK
	check(os.Setenv("PYTHONPATH", sdk+"/src"))
	check(os.Setenv("SLUICE_DEV", "1")) // as in launch.py
	check(os.Setenv("PYTHONDONTWRITEBYTECODE", "1"))
	m.Run()
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// play runs shell commands at the root of the checkout, each as a parallel subtest.
func play(t *testing.T, commands ...string) {
	t.Parallel()
	for i, command := range commands {
		t.Run(fmt.Sprint(i+1), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
			defer cancel()
			shell := exec.CommandContext(ctx, "sh", "-c", command)
			shell.Dir = checkout
			shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) }
			shell.WaitDelay = 10 * time.Second
			if output, err := shell.CombinedOutput(); err != nil {
				t.Errorf("%s: %v\n%s", command, err, output)
			}
		})
	}
}
