package pgtest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const pgBouncerConfig = `[databases]
* = host=%s port=%d user=postgres
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %s
unix_socket_dir =
auth_type = any
%s
`

// PgBouncer starts that pooler in front of the database, with more lines of configuration, and returns the database's URL there.
func (d *Database) PgBouncer(t testing.TB, settings ...string) string {
	t.Helper()
	port, err := reservePort(t)
	if err != nil {
		t.Fatalf("pgtest: %v", err)
	}
	file, server := filepath.Join(t.TempDir(), "pgbouncer.ini"), d.Config().ConnConfig
	if os.Getuid() == 0 {
		settings = append(settings, "user = nobody")
	}
	if err := os.WriteFile(file, fmt.Appendf(nil, pgBouncerConfig, server.Host, server.Port, port, strings.Join(settings, "\n")), 0o600); err != nil {
		t.Fatalf("pgtest: %v", err)
	}
	running, ended := context.WithCancelCause(context.Background())
	go func() {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", `PATH=$PATH:/usr/sbin; exec pgbouncer "$0"`, file).CombinedOutput()
		ended(fmt.Errorf("%v: %s", err, output))
	}()
	t.Cleanup(func() { <-running.Done() })
	address := "127.0.0.1:" + port
	for ; running.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			return strings.Replace(d.URL, d.Address, address, 1)
		}
	}
	t.Fatalf("pgtest: PgBouncer, which make postgres installs, has ended: %v", context.Cause(running))
	return ""
}
