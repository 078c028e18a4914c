package faulttest

import (
	"testing"

	"sluice/internal/lab/knownbug"
)

func TestTheLastFundsOfAnAccountBuildNoBacklog(t *testing.T) {
	if knownbug.Open(t, "dry-account-cliff", "a backlog outlasts its cause") {
		return
	}
	t.Setenv("TMPDIR", t.TempDir()) // where a failed run leaves its history
	runInChild(t, 1, "-workload=testdata/dry-account.toml")
}
