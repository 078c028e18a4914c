//go:build integration

package pgdriver_test

import (
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"sluice/internal/gateway/driver"
)

// behindAPassword returns an address that leads to the server, for those who give the present password.
func (l *lab) behindAPassword(password *atomic.Value) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	l.must(err)
	l.Cleanup(func() { listener.Close() })
	admit := func(client net.Conn) {
		defer client.Close()
		backend := pgproto3.NewBackend(client, client)
		startup, err := backend.ReceiveStartupMessage()
		if err != nil {
			return
		}
		opening, _ := startup.Encode(nil)
		backend.Send(&pgproto3.AuthenticationCleartextPassword{})
		_ = backend.Flush()
		answer, _ := backend.Receive()
		if given, ok := answer.(*pgproto3.PasswordMessage); !ok || given.Password != password.Load() {
			return
		}
		server, err := net.Dial("tcp", l.db.Address)
		if err != nil {
			return
		}
		_, _ = server.Write(opening)
		go func() {
			_, _ = io.Copy(server, client)
			server.Close()
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go admit(client)
		}
	}()
	return listener.Addr().String()
}

func TestEachConnectionReadsThePassfile(t *testing.T) {
	runAll(t, map[string]func(*lab){"lane and pool": func(l *lab) {
		var password atomic.Value
		file := l.TempDir() + "/passfile"
		rotate := func(next string) {
			password.Store(next)
			l.must(os.WriteFile(file, []byte("*:*:*:*:"+next+"\n"), 0o600))
			l.db.Run(l, "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'sluice%'")
		}
		l.url = strings.Replace(l.url, l.db.Address, l.behindAPassword(&password), 1) + "&passfile=" + file
		rotate("first")
		const deposit = "UPDATE wallets SET n = n + 1"
		l.start("CREATE TABLE wallets AS SELECT 0 AS n", statement("deposit", "bufferable", deposit, ""), statement("pay", "irreversible", deposit, ""))
		l.one("accepted", l.call("deposit", "{}"))

		rotate("second")
		l.wantVerdicts(l.finish(l.batch(steps{l.call("deposit", "{}")})), "accepted")
		call := &driver.Call{Tool: l.catalog.Tools["pay"], Arguments: []byte("{}"), Key: "k"}
		l.await(func() bool { return l.driver.Send(l.Context(), soon(), call).Kind == driver.Done })
		l.want("TABLE wallets", "3")
	}})
}
