package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// tapped has the files of the state machines, by their kind.
var tapped = map[string]string{"orderer": "internal/txn/machine.go", "home": "internal/txn/home/home.go"}

// buildProbe compiles testdata/probe in a tree, with a tap in each state machine. It changes nothing in that tree.
func buildProbe(ctx context.Context, root, tree, into string) (probe string, err error) {
	if err := os.MkdirAll(into, 0o755); err != nil {
		return "", err
	}
	own := filepath.Join(root, "internal/lab/samerules/testdata")
	replace := map[string]string{
		filepath.Join(tree, "internal/lab/tap/tap.go"):    filepath.Join(own, "tap/tap.go"),
		filepath.Join(tree, "internal/lab/probe/main.go"): filepath.Join(own, "probe/main.go"),
	}
	for kind, file := range tapped {
		file, changed := filepath.Join(tree, file), filepath.Join(into, kind+".txt")
		if err := addTap(kind, file, changed); err != nil {
			return "", err
		}
		replace[file] = changed
	}
	overlay, probe := filepath.Join(into, "overlay.json"), filepath.Join(into, "probe")
	text, _ := json.Marshal(map[string]any{"Replace": replace}) // of strings
	if err := os.WriteFile(overlay, text, 0o644); err != nil {
		return "", err
	}
	_, err = output(exec.CommandContext(ctx, "go", "-C", tree, "build", "-trimpath", "-buildvcs=false", "-overlay", overlay, "-o", probe, "./internal/lab/probe"))
	return probe, err
}

func addTap(kind, from, to string) error {
	source, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	text := string(source)
	for after, addition := range map[string]string{
		"import (\n":              `"sluice/internal/lab/tap";`,
		"type Machine struct {\n": "tap *tap.Log;",
		"m := &Machine{":          fmt.Sprintf("tap: tap.Open(%q, store), ", kind),
		"parts wire.Parts, reply func(gateway uint64, r *wire.Reply)) {\n": "m.tap.Begin(e); defer m.tap.End();",
		"applyBatches(batches []*wire.Batch) {\n":                          "m.tap.Add(batches);",
	} {
		if strings.Count(text, after) != 1 {
			return fmt.Errorf("the tap needs %q exactly once in %s", after, from)
		}
		text = strings.Replace(text, after, after+addition, 1)
	}
	return os.WriteFile(to, []byte(text), 0o644)
}

// extract puts a commit's files in a new directory.
func extract(ctx context.Context, root, commit, into string) error {
	if err := os.Mkdir(into, 0o755); err != nil {
		return err
	}
	if _, err := output(exec.CommandContext(ctx, "git", "-C", root, "archive", "--output", into+".tar", commit)); err != nil {
		return err
	}
	_, err := output(exec.CommandContext(ctx, "tar", "-C", into, "-xf", into+".tar"))
	return err
}

func output(cmd *exec.Cmd) ([]byte, error) {
	var stderr strings.Builder
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", cmd, err, &stderr)
	}
	return stdout, nil
}
