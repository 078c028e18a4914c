package main

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/testbuild"
)

func TestClientsCannotTakeTheFilesOfTheReplicaBesideTheirGateway(t *testing.T) {
	d := &deployment{t: t, dir: t.TempDir()}
	t.Setenv("DESK", "http://127.0.0.1:1")
	binary := testbuild.Sluice(t)
	group, _, err := cluster.NewGroup(t.Context(), binary, d.dir)
	d.must(err)
	defer group.Close()
	d.group = group
	replica, gateway := d.freeAddr(), d.freeAddr()
	serve := func(files int) *exec.Cmd {
		return exec.CommandContext(t.Context(), "sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh", binary, "serve", "--cluster", "test",
			"--replicas", "1="+replica, "--id", "1", "--data", d.data(0), "--found",
			"--config", "testdata/operations.toml", "--listen", gateway)
	}
	const files = 128
	node := serve(files)
	node.Stderr = t.Output()
	d.must(node.Start())
	t.Cleanup(func() { _ = node.Wait() })
	d.must(cluster.AwaitHTTP(t.Context(), "http://"+gateway+"/ready"))

	// Each connection is kept open. The flood goes on until one of them is left unanswered.
	var flood []net.Conn
	for answered := true; answered; {
		conn, err := net.Dial("tcp", gateway)
		d.must(err)
		flood = append(flood, conn)
		d.must(conn.SetDeadline(time.Now().Add(2 * time.Second)))
		fmt.Fprint(conn, "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
		_, err = http.ReadResponse(bufio.NewReader(conn), nil)
		answered = err == nil
	}
	if len(flood) > files/2 {
		t.Errorf("%d connections were served at once, with %d files", len(flood)-1, files)
	}
	d.run("replica", replica) // the replica needs a file to answer
	for _, conn := range flood {
		conn.Close()
	}
	d.run("status", "--gateway", gateway, "--timeout", "1m")

	if output, _ := serve(files / 2).CombinedOutput(); !strings.Contains(string(output), "ulimit -n") {
		t.Errorf("with too few files to divide, it said %s", output)
	}
}
