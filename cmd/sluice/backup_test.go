package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestOnlyOlderDatedBackupsAreDeleted(t *testing.T) {
	folder := t.TempDir()
	kept := []string{"notes", "sluice-20270103T000000.000Z", "sluice-20270104T000000.000Z", "sluice-20990101T000000.000Z", "sluice-manual"}
	for _, name := range append([]string{"sluice-20270101T000000.000Z", "sluice-20270102T000000.000Z"}, kept...) {
		if err := os.MkdirAll(filepath.Join(folder, name, "orderer"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	err := pruneBackups(filepath.Join(folder, kept[2]), 2)
	entries, _ := os.ReadDir(folder)
	if err != nil || !slices.EqualFunc(entries, kept, func(entry os.DirEntry, name string) bool { return entry.Name() == name }) {
		t.Errorf("got %v, %v", entries, err)
	}
}
