package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
)

// SDK is the client library through which the workers run their workflows, with its default options.
// The zero SDK is Go's.
type SDK string

// The SDKs.
const (
	Go         SDK = "go"
	Python     SDK = "python"
	TypeScript SDK = "typescript"
)

// Interpreted reports whether the workers are a program in another language.
func (s SDK) Interpreted() bool { return s != "" && s != Go }

// Processes is how many processes an SDK that uses one core needs for a rate, with room to spare.
func (s SDK) Processes(rate float64) int {
	switch s {
	case Python:
		return min(int(math.Ceil(rate/25)), runtime.NumCPU()) // more would only take turns, each with cold caches
	case TypeScript:
		return int(math.Ceil(rate / 50))
	}
	return 1
}

// Check says what is missing for workers to use the SDK.
func (s SDK) Check() error {
	if !s.Interpreted() {
		return nil
	}
	_, err := s.command()
	return err
}

// command is the program that runs a file of plans, whose path must be appended.
func (s SDK) command() (*exec.Cmd, error) {
	var cmd *exec.Cmd
	switch s {
	case Python:
		program, err := findAbove("sdk/python/bench/worker.py")
		if err != nil {
			return nil, fmt.Errorf("--sdk python: %w: run this within the repository", err)
		}
		sdk := filepath.Dir(filepath.Dir(program))
		venv, _ := exec.LookPath(filepath.Join(sdk, ".venv/bin/python"))
		cmd = exec.Command(cmp.Or(os.Getenv("SLUICE_PYTHON"), venv, "python3"), program)
		cmd.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(sdk, "src")+":"+os.Getenv("PYTHONPATH"))
	case TypeScript:
		program, err := findAbove("sdk/typescript/dist/bench/worker.js")
		if err != nil {
			return nil, fmt.Errorf("--sdk typescript: %w: run this within the repository, after `make typescript`", err)
		}
		cmd = exec.Command("node", program)
	default:
		return nil, fmt.Errorf("--sdk must be go, python or typescript, not %q", s)
	}
	return cmd, cmd.Err
}

// findAbove looks for a path in the working directory and its parents.
func findAbove(path string) (string, error) {
	dir, err := os.Getwd()
	for ; err == nil; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, path)); err == nil {
			return filepath.Join(dir, path), nil
		}
		if dir == filepath.Dir(dir) {
			err = errors.New("there is no " + path)
		}
	}
	return "", err
}

// runInterpreter by default turns this process into the SDK's worker, so that a signal
// or a measurement that is meant for the worker reaches the interpreter.
func runInterpreter(ctx context.Context, options Options) error {
	cmd, err := options.SDK.command()
	if err != nil {
		return err
	}
	plans, err := writePlans(options)
	if err != nil {
		return err
	}
	cmd.Args = append(cmd.Args, plans)
	if options.RunInterpreter != nil {
		return options.RunInterpreter(ctx, cmd)
	}
	return syscall.Exec(cmd.Path, cmd.Args, cmd.Environ())
}
