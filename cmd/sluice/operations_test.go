package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"sluice/client"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/testbuild"
	"sluice/internal/transport/auth"
)

// sluice runs a command in this process.
func sluice(ctx context.Context, args ...string) (output string, err error) {
	var out strings.Builder
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(&out)
	err = root.ExecuteContext(ctx)
	return strings.TrimSpace(out.String()), err
}

func TestListeningBeyondLoopbackTakesAuthenticationOrAFlag(t *testing.T) {
	d := newDeployment(t, "http://127.0.0.1:1")
	gateway := []string{"serve", "--cluster", "test", "--replicas", "1=127.0.0.1:1", "--config", "testdata/operations.toml"}
	replica := []string{"serve", "--cluster", "test", "--replicas", "1=0.0.0.0:0", "--id", "1", "--data", t.TempDir()}
	open, certs, tokens := []string{"--listen", ":0"}, []string{"--certs", d.certs}, []string{"--tokens", d.tokens}
	stopped, stop := context.WithCancel(t.Context()) // so that one which does start ends at once
	stop()
	for _, c := range []struct {
		args    []string
		refused bool
	}{
		{slices.Concat(gateway, open), true},
		{slices.Concat(gateway, open, certs), true},
		{slices.Concat(gateway, open, tokens), true},
		{slices.Concat(gateway, open, certs, tokens, []string{"--debug-listen", ":0"}), true},
		{slices.Concat(replica, tokens), true},
		{slices.Concat([]string{"mcp"}, open), true},
		{slices.Concat(gateway, open, certs, tokens), false},
		{slices.Concat(gateway, open, []string{"--insecure"}), false},
		{slices.Concat(replica, certs), false},
	} {
		if _, err := sluice(stopped, c.args...); (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "--insecure") {
			t.Errorf("%q: %v", c.args, err)
		}
	}
}

func TestOneListOfGatewaysServesEveryCommand(t *testing.T) {
	t.Setenv("SLUICE_GATEWAY", "a:1,b:2")
	for name, want := range map[string]string{"status": "a:1", "mcp": "[a:1,b:2]"} {
		cmd, _, err := rootCommand().Find([]string{name})
		if err != nil {
			t.Fatal(err)
		}
		if got := cmd.Flag("gateway").Value.String(); got != want {
			t.Errorf("%s uses %s, want %s", name, got, want)
		}
	}
}

// deployment is the three machines of docs/operations.md, as processes.
type deployment struct {
	t                  *testing.T
	dir, certs, tokens string
	worker             string // its token
	apart              bool   // the gateways are processes of their own
	group              *cluster.Group
	nodes              []*cluster.Process
	replicas, gateways []string
}

func newDeployment(t *testing.T, service string) *deployment {
	d := &deployment{t: t, dir: t.TempDir()}
	d.tokens = filepath.Join(d.dir, "tokens.toml")
	d.certs = d.run("certs", filepath.Join(d.dir, "certs"), "localhost")
	d.worker = d.run("token", d.tokens, "agents", "worker", "--cluster", "test", "--tools", "hold,send")
	t.Setenv("SLUICE_TOKEN", d.run("token", d.tokens, "ops", "operator", "--cluster", "test"))
	t.Setenv("SLUICE_CA", filepath.Join(d.dir, "certs", "ca.pem"))
	t.Setenv("DESK", service)
	return d
}

func (d *deployment) must(err error) {
	d.t.Helper()
	if err != nil {
		d.t.Fatal(err)
	}
}

func (d *deployment) run(args ...string) string {
	d.t.Helper()
	output, err := sluice(d.t.Context(), args...)
	d.must(err)
	return output
}

func (d *deployment) await(what string, done func() bool) {
	d.t.Helper()
	for start := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			d.t.Fatal("gave up waiting until", what)
		}
	}
}

func (d *deployment) data(i int) string { return filepath.Join(d.dir, fmt.Sprint("data-", i+1)) }

func (d *deployment) found() {
	binary := testbuild.Sluice(d.t)
	group, _, err := cluster.NewGroup(context.Background(), binary, filepath.Join(d.dir, "logs"))
	d.must(err)
	d.t.Cleanup(group.Close)
	d.group, d.nodes, d.replicas, d.gateways = group, make([]*cluster.Process, 3), make([]string, 3), make([]string, 3)
	for i := range d.nodes {
		d.gateways[i] = d.freeAddr()
		d.place(i)
	}
	for i := 0; d.apart && i < len(d.gateways); i++ {
		d.must(group.Add(fmt.Sprint("gateway-", i+1), cluster.Gateway, append(d.serve(), d.gatewayFlags(i)...)...).Start())
	}
	d.run("found", "--id", "1", "--data", d.data(0))
	d.startAll()
}

func (d *deployment) freeAddr() string {
	address, err := d.group.FreeAddr()
	d.must(err)
	return address
}

// place gives a node's replica a new address, and tells the others through the file that they all read.
func (d *deployment) place(i int) {
	d.replicas[i] = d.freeAddr()
	d.must(os.WriteFile(d.roster(), fmt.Appendf(nil, "1=%s\n2=%s\n3=%s\n", d.replicas[0], d.replicas[1], d.replicas[2]), 0o644))
	args := append(d.serve(), "--id", fmt.Sprint(i+1), "--data", d.data(i))
	if !d.apart {
		args = append(args, d.gatewayFlags(i)...)
	}
	d.nodes[i] = d.group.Add(fmt.Sprint("node-", i+1), cluster.Replica, args...)
}

func (d *deployment) roster() string { return filepath.Join(d.dir, "replicas") }

func (d *deployment) serve() []string {
	return []string{"serve", "--cluster", "test", "--replicas", "@" + d.roster(), "--certs", d.certs}
}

func (d *deployment) gatewayFlags(i int) []string {
	return []string{"--config", "testdata/operations.toml", "--listen", d.gateways[i], "--tokens", d.tokens}
}

// leader returns an index of nodes.
func (d *deployment) leader() int {
	var id int64
	d.await("there is a leader", func() bool { id = d.status("leader"); return id != 0 })
	return int(id - 1)
}

func (d *deployment) startAll(flags ...string) {
	for _, node := range d.nodes {
		d.must(node.Start(flags...))
	}
	for i := range d.nodes {
		d.awaitReady(i)
	}
}

func (d *deployment) awaitReady(i int) {
	d.await("a replica has caught up", func() bool {
		_, err := sluice(d.t.Context(), "replica", d.replicas[i], "--certs", d.certs)
		return err == nil
	})
	d.await("its gateway, which may be another process, answers", func() bool {
		_, err := sluice(d.t.Context(), "status", "--gateway", d.gateways[i], "--timeout", "1m")
		if err != nil && strings.Contains(err.Error(), "connection refused") {
			return false
		}
		d.must(err)
		return true
	})
}

func (d *deployment) status(field string) int64 {
	return gjson.Get(d.run("status", "--json", "--gateway", d.gateways[0]), field).Int()
}

// work runs workflows on each gateway until stop, which returns how many there were.
func (d *deployment) work() (stop func() int64) {
	secure, err := auth.ClientTLS(os.Getenv("SLUICE_CA"))
	d.must(err)
	var count atomic.Int64
	var running sync.WaitGroup
	var done atomic.Bool
	for range 6 {
		worker, err := client.Dial(d.t.Context(), client.Config{Gateways: d.gateways, TLS: secure, Token: d.worker})
		d.must(err)
		d.t.Cleanup(worker.Close)
		for range 3 {
			running.Go(func() {
				for !done.Load() && d.t.Context().Err() == nil {
					if err := holdAndSend(d.t.Context(), worker, fmt.Sprint(count.Add(1))); err != nil {
						d.t.Error(err)
					}
				}
			})
		}
	}
	d.t.Cleanup(running.Wait)
	return func() int64 {
		done.Store(true)
		running.Wait()
		return count.Load()
	}
}

func holdAndSend(ctx context.Context, worker *client.Client, id string) error {
	_, err := client.Run(ctx, worker, client.Workflow{ID: id}, func(ctx context.Context, tx *client.Tx) (any, error) {
		if _, err := client.Call[any](ctx, tx, "hold", client.Args{"id": id}); err != nil {
			return nil, err
		}
		return client.Call[any](ctx, tx, "send", client.Args{"id": id})
	})
	return err
}

// desk is the service of testdata/operations.toml.
type desk struct {
	*httptest.Server
	requests atomic.Int64
}

func newDesk(t *testing.T) *desk {
	s := new(desk)
	var paths sync.Map
	s.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.requests.Add(1)
		if _, again := paths.LoadOrStore(r.URL.Path, true); again {
			t.Errorf("%s is sent twice", r.URL.Path)
		}
		time.Sleep(200 * time.Millisecond)
		fmt.Fprint(w, "{}")
	}))
	t.Cleanup(s.Close)
	return s
}

func (s *desk) awaitLoad(d *deployment) {
	before := s.requests.Load()
	d.await("there is load", func() bool { return s.requests.Load() > before+100 })
}

func (s *desk) checkAllOnce(d *deployment, workflows int64) {
	d.await("all is delivered", func() bool { return d.status("held_effects") == d.status("parked") })
	if d.status("committed") != workflows || d.status("aborted") != 0 || d.status("parked") != 0 || s.requests.Load() != 2*workflows {
		d.t.Fatalf("%d workflows made %d requests: %s", workflows, s.requests.Load(), d.run("status", "--gateway", d.gateways[0]))
	}
}

// The gateways run apart from the replicas here, and none restarts: they too must find the new machine.
func TestADeadReplicaIsReplacedAtANewAddressUnderLoadAndLeads(t *testing.T) {
	service := newDesk(t)
	d := newDeployment(t, service.URL)
	d.apart = true
	d.found()
	stop := d.work()
	service.awaitLoad(d)

	dead := d.leader()
	d.nodes[dead].Kill()
	d.must(os.RemoveAll(d.data(dead)))
	service.awaitLoad(d)
	d.place(dead)
	d.must(d.nodes[dead].Start())
	d.awaitReady(dead)

	if leader := d.leader(); leader != dead {
		third := d.nodes[3-leader-dead]
		third.Pause()
		service.awaitLoad(d) // which only the new replica can make a majority for
		d.nodes[leader].Stop()
		third.Resume()
	}
	if leader := d.leader(); leader != dead {
		t.Errorf("replica %d leads, though the new one has more of the log", leader+1)
	}
	service.awaitLoad(d)
	for _, gateway := range d.gateways {
		if status := d.run("status", "--gateway", gateway); !strings.Contains(status, d.replicas[dead]) {
			t.Errorf("the gateway at %s does not know of %s: %s", gateway, d.replicas[dead], status)
		}
	}
	service.checkAllOnce(d, stop())
}

func TestARollingRestartAndANewDiskFailNoWorkflowAndABackupRestores(t *testing.T) {
	service := newDesk(t)
	d := newDeployment(t, service.URL)
	d.found()

	stop := d.work()
	for i, node := range d.nodes {
		service.awaitLoad(d)
		if node.Stop(); i == 2 {
			d.must(os.RemoveAll(d.data(i)))
		}
		d.must(node.Start())
		d.awaitReady(i)
	}
	service.checkAllOnce(d, stop())

	backup := filepath.Join(d.dir, "backup")
	d.await("there is a checkpoint", func() bool {
		_, err := sluice(t.Context(), "backup", d.replicas[2], backup, "--certs", d.certs)
		return err == nil
	})
	for i, node := range d.nodes {
		node.Kill()
		d.must(os.RemoveAll(d.data(i)))
	}
	if said := d.run("restore", backup, "--id", "2", "--data", d.data(1)); !strings.Contains(said, "was taken at 2") {
		t.Errorf("restore does not say how old the backup is: %q", said)
	}
	d.startAll()
	if got := d.run("outcome", "agents:1", "--gateway", d.gateways[0]); !strings.Contains(got, "committed") {
		t.Errorf("after the restore: %s", got)
	}
	if _, err := sluice(t.Context(), "resend", "desk", "--gateway", d.gateways[0]); err == nil || !strings.Contains(err.Error(), "twice") {
		t.Errorf("resend without the operator's word: %v", err)
	}
	d.run("resend", "desk", "--none-resolved", "--gateway", d.gateways[0])
	if said := d.run("status", "--gateway", d.gateways[0]); !strings.Contains(said, "sluice open") {
		t.Errorf("the status does not say that the cluster is closed: %s", said)
	}
	for range 2 {
		d.run("open", "--gateway", d.gateways[0])
	}
	d.await("what it owed is parked or delivered", func() bool { return d.status("services.0.in_flight") == 0 })
}

func (d *deployment) awaitWaiting(i int, reason string) {
	d.await("a replica waits "+reason, func() bool {
		_, err := sluice(d.t.Context(), "replica", d.replicas[i], "--certs", d.certs)
		return err != nil && strings.Contains(err.Error(), reason)
	})
}

func TestLostDisksNeedAnOperatorsCommandAndRecoverSaysWhatItCosts(t *testing.T) {
	service := newDesk(t)
	d := newDeployment(t, service.URL)
	d.found()
	stop := d.work()
	service.awaitLoad(d)
	service.checkAllOnce(d, stop())
	restart := func(wiped ...int) {
		for i, node := range d.nodes {
			if node.Kill(); slices.Contains(wiped, i) {
				d.must(os.RemoveAll(d.data(i)))
			}
		}
		for _, node := range d.nodes {
			d.must(node.Start())
		}
	}

	restart(0, 1)
	d.awaitWaiting(0, "sluice recover")
	d.awaitWaiting(1, "sluice recover")
	for _, node := range d.nodes {
		node.Kill()
	}
	command := []string{"recover", "--id", "3", "--data", d.data(2), "--replicas", "@" + d.roster(), "--certs", d.certs}
	if said, err := sluice(t.Context(), command...); err == nil || !strings.Contains(said, "committed later is lost") {
		t.Fatalf("without --accept-loss: %s, %v", said, err)
	}
	d.run(append(command, "--accept-loss")...)
	d.startAll()
	if got := d.run("outcome", "agents:1", "--gateway", d.gateways[0]); !strings.Contains(got, "committed") {
		t.Errorf("after the recovery: %s", got)
	}

	restart(0, 1, 2)
	d.awaitWaiting(0, "for a cluster to be founded")
}

func TestAGatewayThatLacksAVariableStopsServingAndItsReplicaGoesOn(t *testing.T) {
	d := newDeployment(t, "http://127.0.0.1:1")
	d.found()
	t.Setenv("NEW_DESK", "http://127.0.0.1:2")
	d.nodes[0].Stop()
	d.must(d.nodes[0].Start()) // only this one has the variable
	d.awaitReady(0)
	first, changed := d.run("config", "--gateway", d.gateways[0]), filepath.Join(d.dir, "changed.toml")
	d.must(os.WriteFile(changed, []byte(strings.ReplaceAll(first, "${DESK}", "${NEW_DESK}")), 0o644))
	d.run("config", "apply", changed, "--gateway", d.gateways[0])
	d.await("the other gateways have stopped", func() bool { return d.status("connected.#") == 1 })

	d.run("config", "apply", "testdata/operations.toml", "--replaces", "1", "--gateway", d.gateways[0]) // which needs their replicas
	for _, gateway := range d.gateways {
		d.await("a gateway is back", func() bool {
			history, _ := sluice(t.Context(), "config", "history", "--json", "--gateway", gateway)
			return gjson.Get(history, "version").Int() == 2
		})
	}
}

func TestAGatewayOfAnotherClusterExits(t *testing.T) {
	d := newDeployment(t, "http://127.0.0.1:1")
	d.found()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := sluice(ctx, append(d.serve(), "--cluster", "staging", "--config", "testdata/operations.toml", "--listen", d.freeAddr())...)
	if err == nil || !strings.Contains(err.Error(), `cluster "staging"`) {
		t.Errorf("got %v", err)
	}
}
