//go:build integration

package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestALogOfTheLastReleaseIsAppliedByItsRules(t *testing.T) {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	var said strings.Builder
	if err := run(t.Context(), options{root: root, work: t.TempDir(), first: 1, seeds: 1}, &said); err != nil {
		t.Fatalf("%v\n%s`make same-rules SEEDS=1` repeats this, and keeps the logs", err, &said)
	}
	t.Log(&said)
}
