//go:build integration

package main

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
)

// onDatabases runs a command on a configuration with the services a and b, and returns all that it says.
func onDatabases(t *testing.T, a, b *pgtest.Database, more string, args ...string) (string, error) {
	for name, db := range map[string]*pgtest.Database{"a": a, "b": b} {
		more += fmt.Sprintf("[services.%s]\ndriver = 'postgres'\nurl = '%s'\n[tools.write_%[1]s]\nservice = '%[1]s'\ntier = 'bufferable'\n"+
			"resources = []\nrequest.sql = 'SELECT 1'\n", name, db.URL)
	}
	file := filepath.Join(t.TempDir(), "sluice.toml")
	if err := os.WriteFile(file, []byte(more), 0o600); err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	root := rootCommand()
	root.SetArgs(append(args, file))
	root.SetOut(&out)
	err := root.ExecuteContext(t.Context())
	return out.String(), err
}

func TestToolsCheckSaysWhichToolsCannotShareAWorkflow(t *testing.T) {
	t.Parallel()
	able, unable := pgtest.Start(t), pgtest.StartWithoutPrepare(t)
	const deciding = "[services.shop]\nurl = 'http://127.0.0.1:1'\ndone = '2xx'\ndedupe = 'key'\nkey_lifetime = '24h'\nremembers_refusals = true\n" +
		"[tools.buy]\nservice = 'shop'\ndecides = true\nresources = []\nrequest.path = '/'\n"
	const setting, conflict = "service b has max_prepared_transactions = 0", "tools.write_a cannot share a workflow with tools.write_b"

	if out, err := onDatabases(t, able, able.Another(t), "", "tools", "check"); err != nil || strings.Contains(out, "share a workflow") {
		t.Errorf("with the setting in both: %v\n%s", err, out)
	}
	if out, err := onDatabases(t, able, unable, "", "tools", "check"); err != nil || !strings.Contains(out, setting) || strings.Contains(out, conflict) {
		t.Errorf("with the setting in one: %v\n%s", err, out)
	}
	if out, err := onDatabases(t, unable.Another(t), unable, "", "tools", "check"); err != nil || !strings.Contains(out, conflict) {
		t.Errorf("with the setting in neither: %v\n%s", err, out)
	}
	if out, err := onDatabases(t, able, able.Another(t), deciding, "tools", "check", "--offline"); err != nil || strings.Contains(out, "share a workflow") {
		t.Errorf("with a deciding call: %v\n%s", err, out)
	}
	if out, err := onDatabases(t, able, unable, deciding, "tools", "check"); !strings.Contains(out, setting+", and a promise is a prepared transaction") {
		t.Errorf("with a deciding call, and the setting in one: %v\n%s", err, out)
	}
}

func TestResolvePreparedNeedsOnlyTheDatabases(t *testing.T) {
	t.Parallel()
	a := pgtest.Start(t)
	b := a.Another(t)
	schema, err := os.ReadFile("../../internal/gateway/driver/pgdriver/schema.sql")
	if err != nil {
		t.Fatal(err)
	}
	a.Run(t, string(schema)+"INSERT INTO sluice_progress VALUES ('decision b c/a/1', 1, 77), ('decision b c/a/2', 0, 0)")
	b.Run(t, string(schema)+"CREATE TABLE made (lane int)")
	for lane := 1; lane <= 3; lane++ { // a has decided the first, has not decided the second, and has never heard of the third
		vote := fmt.Sprint("vote b c/a/", lane)
		b.Run(t, "INSERT INTO sluice_progress VALUES ($1)", vote)
		b.Run(t, fmt.Sprintf(`BEGIN; INSERT INTO made VALUES (%d); UPDATE sluice_progress SET decided = 1, intent_id = 77 WHERE lane = '%s';
			PREPARE TRANSACTION 'sluice %.16x 77'`, lane, vote, sha256.Sum256([]byte(vote))))
	}
	b.Run(t, "BEGIN; INSERT INTO made VALUES (4); PREPARE TRANSACTION 'of another program'")

	if out, err := onDatabases(t, a, b, "", "resolve-prepared"); err == nil || !strings.Contains(err.Error(), "--replica") {
		t.Errorf("with nobody to vouch for the servers, got %v after:\n%s", err, out)
	}
	out, err := onDatabases(t, a, b, "", "resolve-prepared", "--trust-servers")
	if strings.Count(out, "ended") != 2 || err == nil || !strings.Contains(err.Error(), "c/a/3") {
		t.Errorf("got %v after:\n%s", err, out)
	}
	if made, left := b.Text(t, "SELECT * FROM made"), b.Text(t, "SELECT count(*) FROM pg_prepared_xacts"); made != "1" || left != "2" {
		t.Errorf("b has the rows %q, and %s prepared transactions", made, left)
	}
}

// The coordinator's other host is silent. It may have been promoted, and have decided the subordinate.
func TestTrustedServersEndNothingWhileAHostIsSilent(t *testing.T) {
	t.Parallel()
	a := pgtest.Start(t)
	b := a.Another(t)
	schema, err := os.ReadFile("../../internal/gateway/driver/pgdriver/schema.sql")
	if err != nil {
		t.Fatal(err)
	}
	const vote = "vote b c/a/1"
	a.Run(t, string(schema)+"INSERT INTO sluice_progress VALUES ('decision b c/a/1')")
	b.Run(t, string(schema)+"INSERT INTO sluice_progress VALUES ('"+vote+"')")
	b.Run(t, fmt.Sprintf("BEGIN; UPDATE sluice_progress SET decided = 1, intent_id = 77; PREPARE TRANSACTION 'sluice %.16x 77'", sha256.Sum256([]byte(vote))))
	silent, err := url.Parse(a.Tap(t, func([]byte, bool) bool { return false }))
	if err != nil {
		t.Fatal(err)
	}
	a.URL = strings.Replace(a.URL, a.Address, a.Address+","+silent.Host, 1)

	out, err := onDatabases(t, a, b, "", "resolve-prepared", "--trust-servers")
	if err == nil || !strings.Contains(err.Error(), "host 2") || b.Text(t, "SELECT count(*) FROM pg_prepared_xacts") != "1" {
		t.Errorf("got %v after:\n%s", err, out)
	}
}
