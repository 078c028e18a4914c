//go:build integration

package pgdriver_test

import (
	"cmp"
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"sluice/internal/gateway/driver"
)

func TestSettingsHoldBehindAPooler(t *testing.T) {
	runAll(t, map[string]func(*lab){"that refuses other parameters": behindPooler(true), "that ignores them": behindPooler(false)})
}

func TestPgBouncerIsUsedInSessionModeAndNamedInAnyOther(t *testing.T) {
	const want = "pooler in transaction or statement mode"
	refused := func(settings ...string) func(*lab) {
		return func(l *lab) {
			l.url = l.db.PgBouncer(l, settings...)
			l.start(stockSchema, stockConfig)
			var clients sync.WaitGroup
			for range 3 { // which leave as many processes in its pool
				clients.Go(func() {
					if conn, err := pgconn.Connect(l.Context(), l.url); err == nil {
						_ = conn.Exec(l.Context(), "SELECT pg_sleep(0.1)").Close()
						conn.Close(l.Context())
					}
				})
			}
			clients.Wait()
			l.await(func() bool { return strings.Contains(l.driver.Obstacle(), want) })
			_, answer := l.request(l.driver, soon(), l.batch(steps{l.add("stock/a", 1)}))
			l.wantIn(answer.Reason, want)
			l.wantIn(l.mistakes(), want)
		}
	}
	runAll(t, map[string]func(*lab){
		"transaction":          refused("pool_mode = transaction"),
		"transaction, in turn": refused("pool_mode = transaction", "server_round_robin = 1"),
		"statement":            refused("pool_mode = statement"),
		"session": func(l *lab) {
			l.url = l.db.PgBouncer(l, "pool_mode = session")
			l.start(stockSchema, stockConfig)
			l.one("accepted", l.get("stock/a"), l.add("stock/a", 1))
			if said := l.driver.Obstacle() + l.mistakes(); said != "" {
				l.Fatal(said)
			}
		},
	})
}

// A pooler in transaction mode gives a server session to one client after another, with the statements that they have prepared.
func TestNoTwoSessionsGiveAStatementTheSameName(t *testing.T) {
	runAll(t, map[string]func(*lab){"in the lane or the pool": func(l *lab) {
		const note = "INSERT INTO seen SELECT pg_backend_pid(), name FROM pg_prepared_statements WHERE name LIKE 'sluice%'"
		l.start("CREATE TABLE seen (session int, name text)", statement("lane", "bufferable", note, ""), statement("pool", "irreversible", note, ""))
		l.one("accepted", l.call("lane", "{}"))
		l.sendUntilAnswered(l.call("pool", "{}").Call)
		l.want("SELECT count(DISTINCT session), count(*) - count(DISTINCT name) FROM seen", "2,0")
	}})
}

// Behind a pooler, that is what a cut just after RESET ALL leaves.
func TestAPredecessorThatHasLostItsNameIsEnded(t *testing.T) {
	runAll(t, map[string]func(*lab){"and no other session": func(l *lab) {
		l.start(stockSchema, stockConfig)
		l.one("accepted", l.add("stock/a", 1))
		other := l.outsider("SET LOCAL application_name = ''; UPDATE stock SET n = 1 WHERE k = 'b'")
		l.outsider("SET LOCAL application_name = ''; SELECT FROM sluice_progress FOR NO KEY UPDATE")
		verdicts, _ := l.request(l.driver, soon(), l.batch(steps{l.add("stock/a", 1)}))
		l.wantVerdicts(verdicts, "accepted")
		l.must(other.Commit(l.Context()))
	}})
}

func behindPooler(strict bool) func(*lab) {
	return func(l *lab) {
		const settings = `concat_ws(' ', current_setting('timezone'), current_setting('intervalstyle'), left(current_setting('application_name'), 6))`
		l.db.Run(l, "ALTER DATABASE "+l.db.Text(l, "SELECT current_database()")+" SET timezone = 'America/New_York'")
		l.url = strings.Replace(l.url, l.db.Address, l.pooler(strict, func() string { return l.db.Address }), 1)
		l.start("CREATE TABLE seen (settings text)", statement("note", "bufferable", "INSERT INTO seen SELECT "+settings, ""),
			statement("look", "read", "SELECT "+settings, ""))
		note := steps{l.call("note", "{}")}
		for range 2 {
			l.decide("accepted accepted", note, note)
			answer := l.driver.Send(l.Context(), soon(), &driver.Call{Tool: l.catalog.Tools["look"], Arguments: []byte("{}")})
			l.wantIn(string(answer.Value), "UTC postgres sluice")
		}
		l.want("SELECT DISTINCT settings FROM seen", "UTC postgres sluice")
	}
}

// pooler returns the address of a proxy that, like PgBouncer, gives the server none of a client's settings as start-up parameters.
// If it is strict, it hangs up on those that PgBouncer does not know.
func (l *lab) pooler(strict bool, address func() string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.must(err)
	l.Cleanup(func() { listener.Close() })
	known := []string{"user", "database", "application_name", "client_encoding", "datestyle", "timezone", "standard_conforming_strings"}
	serve := func(client net.Conn) {
		defer client.Close()
		message, _ := pgproto3.NewBackend(client, client).ReceiveStartupMessage()
		startup, ok := message.(*pgproto3.StartupMessage)
		if !ok {
			return
		}
		for name := range startup.Parameters {
			if strict && !slices.Contains(known, name) {
				return
			}
		}
		maps.DeleteFunc(startup.Parameters, func(name, _ string) bool { return name != "user" && name != "database" })
		server, err := net.Dial("tcp", address())
		if err != nil {
			return
		}
		defer server.Close()
		encoded, _ := startup.Encode(nil)
		_, _ = server.Write(encoded) // the driver notices any failure
		go func() {
			_, _ = io.Copy(server, client)
			server.Close()
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().String()
}

// reusingPooler returns the address of a proxy that, like PgBouncer in session mode, resets the server session that
// a client has left and gives it to the next. Unless version is "", it claims that the server has that version.
func (l *lab) reusingPooler(version string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.must(err)
	l.Cleanup(func() { listener.Close() })
	ctx, url := l.Context(), l.url
	idle := make(chan *pgconn.PgConn, 100)
	take := func() (*pgconn.PgConn, error) {
		select {
		case server := <-idle:
			return server, nil
		case <-time.After(20 * time.Millisecond): // in which the client that has just left is seen to
			return pgconn.Connect(ctx, url)
		}
	}
	serve := func(conn net.Conn) {
		defer conn.Close()
		client := pgproto3.NewBackend(conn, conn)
		message, _ := client.ReceiveStartupMessage()
		if _, ok := message.(*pgproto3.StartupMessage); !ok {
			return
		}
		server, err := take()
		if err != nil || server.SyncConn(ctx) != nil { // after a slow write, pgconn reads in the background, and would take an answer
			return
		}
		context.AfterFunc(ctx, func() { server.Conn().Close() })
		client.Send(&pgproto3.AuthenticationOk{})
		client.Send(&pgproto3.ParameterStatus{Name: "server_version", Value: cmp.Or(version, server.ParameterStatus("server_version"))})
		client.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = client.Flush() // the driver notices any failure, here and below
		var answers sync.WaitGroup
		answers.Go(func() {
			_, _ = io.Copy(conn, server.Conn())
			conn.Close()
		})
		for {
			message, err := client.Receive()
			if _, leaves := message.(*pgproto3.Terminate); leaves || err != nil {
				break
			}
			encoded, _ := message.Encode(nil)
			_, _ = server.Conn().Write(encoded)
		}
		_ = server.Conn().SetReadDeadline(time.Now())
		answers.Wait()
		_ = server.Conn().SetReadDeadline(time.Time{})
		if server.Exec(ctx, "DISCARD ALL").Close() == nil {
			idle <- server
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().String()
}
