package relay

import (
	"os"
	"path/filepath"
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A seal of level 6 leaves a search of documents in the lane, so that must not pass for a read which 0.4.0's guard would have kept.
func TestOnlyAReadThatOthersMayChangeNeedsTheOldGuard(t *testing.T) {
	const text = `runtime.records = "db"
services.db = { driver = "postgres", url = "postgres://localhost/db" }
records.labels = { index = ["depot"] }
tools.count = { service = "db", tier = "read", resources = [], request.sql = "SELECT count(*) FROM parcels" }
`
	file := filepath.Join(t.TempDir(), "sluice.toml")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := catalog.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]bool{"count": true, "labels.scan.depot": false, "labels.partial_scan.": false} {
		intent := driver.Intent{Pass: driver.Pass{Kind: wire.Pass_PROMISE}, Steps: []driver.Step{{Call: &driver.Call{Tool: c.Tools[name]}}}}
		if refuseUnkeptReads(&intent); intent.Revoked != want {
			t.Errorf("a promise that has called %s is refused: %t, want %t", name, intent.Revoked, want)
		}
	}
}
