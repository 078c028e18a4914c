package pgtest

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	_ "embed"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice/internal/transport/socket/ports"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

//go:embed postgres.sh
var script string

// Database is an empty database, and a superuser's connections to it.
type Database struct {
	*pgxpool.Pool
	URL     string
	Address string // the host:port in URL
}

// Start starts a server, which is removed when the test ends or its process dies.
func Start(t testing.TB) *Database {
	t.Helper()
	return start(t, "")
}

// StartWithoutPrepare is Start for a server with PostgreSQL's default of no prepared transactions.
func StartWithoutPrepare(t testing.TB) *Database {
	t.Helper()
	return start(t, "", "MAX_PREPARED_TRANSACTIONS=0")
}

// StartPublisher is Start for a server to which others can subscribe.
func StartPublisher(t testing.TB) *Database {
	t.Helper()
	return start(t, "", "WAL_LEVEL=logical")
}

// Standby is Start for a server that follows this one.
func (d *Database) Standby(t testing.TB) *Database {
	t.Helper()
	return start(t, d.URL)
}

// Copy is Start for a base backup of this server, which takes writes on the same timeline.
func (d *Database) Copy(t testing.TB) *Database {
	t.Helper()
	return start(t, d.URL, "COPY=1")
}

func start(t testing.TB, primary string, env ...string) *Database {
	t.Helper()
	url, err := serve(t, primary, env)
	for range 3 {
		if err != nil && strings.Contains(err.Error(), "already in use") { // someone took the port first
			url, err = serve(t, primary, env)
		}
	}
	if err != nil {
		t.Fatalf("pgtest: %v", err)
	}
	return connect(t, url)
}

// reservePort returns a port that stays free for as long as the test lasts.
func reservePort(t testing.TB) (port string, err error) {
	address, release, err := ports.Reserve()
	if err != nil {
		return "", err
	}
	t.Cleanup(release)
	_, port, err = net.SplitHostPort(address)
	return port, err
}

func serve(t testing.TB, primary string, env []string) (url string, err error) {
	port, err := reservePort(t)
	if err != nil {
		return "", err
	}

	var complaint strings.Builder
	server := exec.Command("sh", "-c", script, "postgres.sh", "serve", port, primary)
	server.Env, server.Stderr = append(server.Environ(), env...), &complaint
	in, _ := server.StdinPipe() // these fail only once it has started
	out, _ := server.StdoutPipe()
	if err := server.Start(); err != nil {
		return "", err
	}
	if url, err = bufio.NewReader(out).ReadString('\n'); err != nil {
		err = server.Wait()
		return "", fmt.Errorf("%w: %s", err, &complaint)
	}
	t.Cleanup(func() {
		in.Close()
		_ = server.Wait()
	})
	return strings.TrimSpace(url), nil
}

func connect(t testing.TB, url string) *Database {
	t.Helper()
	pool, err := pgxpool.New(context.Background(), url)
	if err != nil {
		t.Fatalf("pgtest: %v", err)
	}
	t.Cleanup(pool.Close)
	config := pool.Config().ConnConfig
	return &Database{Pool: pool, URL: url, Address: fmt.Sprintf("%s:%d", config.Host, config.Port)}
}

// Another returns a new database on the same server, which is much quicker than a new server.
func (d *Database) Another(t testing.TB) *Database {
	t.Helper()
	name := "test_" + strings.ToLower(rand.Text())
	d.Run(t, "CREATE DATABASE "+name+" TEMPLATE template0")
	return connect(t, fmt.Sprintf("postgres://postgres@%s/%s?sslmode=disable", d.Address, name))
}

// Run runs statements, and fails the test if it cannot.
func (d *Database) Run(t testing.TB, sql string, params ...any) {
	t.Helper()
	if _, err := d.Exec(t.Context(), sql, params...); err != nil {
		t.Fatalf("pgtest: %s: %v", sql, err)
	}
}

// Text returns a query's answer, with "," between columns and ";" between rows.
func (d *Database) Text(t testing.TB, sql string, params ...any) string {
	t.Helper()
	rows, _ := d.Query(t.Context(), sql, append([]any{pgx.QueryResultFormats{pgx.TextFormatCode}}, params...)...)
	lines, err := pgx.CollectRows(rows, func(row pgx.CollectableRow) (string, error) {
		var columns []string
		for _, value := range row.RawValues() {
			columns = append(columns, string(value))
		}
		return strings.Join(columns, ","), nil
	})
	if err != nil {
		t.Fatalf("pgtest: %s: %v", sql, err)
	}
	return strings.Join(lines, ";")
}

// Crash kills one of the server's processes, at which it ends the others. It returns once the server has recovered from its log.
func (d *Database) Crash(t testing.TB) {
	t.Helper()
	const checkpointerSQL = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
	pid, err := strconv.Atoi(d.Text(t, checkpointerSQL))
	if err != nil {
		t.Fatalf("pgtest: %v", err)
	}
	if process, err := os.FindProcess(pid); err != nil || process.Kill() != nil {
		t.Fatalf("pgtest: process %d cannot be killed", pid)
	}
	for next, began := pid, time.Now(); d.QueryRow(t.Context(), checkpointerSQL).Scan(&next) != nil || next == pid; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("pgtest: the server has not recovered")
		}
	}
	d.Reset()
}

// Dump returns what pg_dump makes of the database.
func (d *Database) Dump(t testing.TB) []byte {
	t.Helper()
	return runProgram(t, nil, "pg_dump", "-Fc", d.URL)
}

// Restore has pg_restore put a dump back, while the server runs.
func (d *Database) Restore(t testing.TB, dump []byte) {
	t.Helper()
	runProgram(t, dump, "pg_restore", "--clean", "--if-exists", "--single-transaction", "-d", d.URL+"&options=-cdeadlock_timeout%3D1h")
}

// DumpSQL returns a plain dump.
func (d *Database) DumpSQL(t testing.TB, options ...string) string {
	t.Helper()
	return string(runProgram(t, nil, append([]string{"pg_dump", "-d", d.URL}, options...)...))
}

// Psql runs its input in one session as that arrives, and stops at the first error.
func (d *Database) Psql(t testing.TB, input io.Reader) error {
	_, err := tryProgram(t, input, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", d.URL)
	return err
}

func runProgram(t testing.TB, input []byte, args ...string) []byte {
	t.Helper()
	output, err := tryProgram(t, bytes.NewReader(input), args...)
	if err != nil {
		t.Fatal(err)
	}
	return output
}

func tryProgram(t testing.TB, input io.Reader, args ...string) ([]byte, error) {
	var complaint strings.Builder
	program := exec.CommandContext(t.Context(), "sh", append([]string{"-c", script, "postgres.sh", "run"}, args...)...)
	program.Stdin, program.Stderr = input, &complaint
	output, err := program.Output()
	if err != nil {
		return nil, fmt.Errorf("pgtest: %s: %w: %s", args[0], err, &complaint)
	}
	return output, nil
}
