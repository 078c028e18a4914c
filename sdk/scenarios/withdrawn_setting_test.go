//go:build integration || python

package scenarios

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// withdrawSetting runs a worker whose last arguments are a command. That command makes a statement
// which has had touches_records = false take one from a stock.
func withdrawSetting(t *testing.T, program string, args ...string) {
	if startDatabase == nil {
		t.Skip("it needs PostgreSQL")
	}
	const config = "[runtime]\nlease = '1m'\nrecords = %q\n[records.stocks]\n" +
		"[tools.audit]\nservice = 'records'\nresources = []\nrequest = { sql = %q, params = ['{what}'] }\n%s"
	const take = "UPDATE records_stocks SET value = to_json(value::text::int - 1) WHERE key = $1"
	binary, database, next := Build(t, "sluice/cmd/sluice"), startDatabase(t), filepath.Join(t.TempDir(), "next.toml")
	must(t, os.WriteFile(next, fmt.Appendf(nil, config, database, take, ""), 0o644))
	rig := Start(t, binary, fmt.Sprintf(config, database, "SELECT $1::text", "touches_records = false"))
	cmd := exec.CommandContext(t.Context(), program, append(args, binary, "config", "apply", next, "--replaces", "1")...)
	cmd.Env = append(os.Environ(), "SLUICE_GATEWAY="+rig.GatewayList())
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
