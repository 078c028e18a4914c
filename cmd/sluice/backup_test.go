package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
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

func TestOnlyAPartialBackupThatNobodyWritesIsDeleted(t *testing.T) {
	folder, long := t.TempDir(), time.Now().Add(-2*abandonedAfter)
	for name, written := range map[string]time.Time{".partial-killed": long, ".partial-slow": time.Now(), "notes": long} {
		path := filepath.Join(folder, name)
		file := filepath.Join(path, "orderer")
		if err := errors.Join(os.Mkdir(path, 0o700), os.WriteFile(file, nil, 0o600), os.Chtimes(file, written, written), os.Chtimes(path, long, long)); err != nil {
			t.Fatal(err)
		}
	}
	err := pruneBackups(filepath.Join(folder, "sluice-20270104T000000.000Z"), 2)
	entries, _ := os.ReadDir(folder)
	if err != nil || len(entries) != 2 || entries[0].Name() != ".partial-slow" {
		t.Errorf("got %v, %v", entries, err)
	}
}
