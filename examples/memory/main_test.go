//go:build integration

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"sluice/client/clienttest"
)

func TestTheServerLosesCreatesByItself(t *testing.T) {
	stored, err := directly(t.Context())
	if t.Logf("%d stored", stored); err != nil || stored >= agents {
		t.Errorf("%d stored, %v", stored, err)
	}
}

func TestTheServerKeepsEveryCreateBehindSluice(t *testing.T) {
	file := filepath.Join(t.TempDir(), "memory.jsonl")
	t.Setenv("MEMORY_FILE", file)
	config, err := os.ReadFile("sluice.toml")
	if err != nil {
		t.Fatal(err)
	}
	// A long lease, so that a busy machine does not replace the relay and put a create in doubt.
	sluice := clienttest.Start(t, "runtime.relay_lease = '1m'\n"+string(config), "*")
	stored, err := throughSluice(t.Context(), sluice.Client)
	content, _ := os.ReadFile(file)
	if inFile := bytes.Count(content, []byte(`"type":"entity"`)); err != nil || stored != agents || inFile != agents {
		t.Errorf("%d read and %d in the file, %v", stored, inFile, err)
	}
}
