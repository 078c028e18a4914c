//go:build integration

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/lab/cluster"
	"sluice/internal/lab/testbuild"
	"sluice/internal/transport/wire"
)

// paths lists, by their levels, the releases by way of which a cluster may come to this one.
var paths = [][]int{{2, 3, 5, 6}, {2, 3, 4, 5, 6}, {3, 5, 6}, {4, 5, 6}, {5, 6}, {6}}

// A cluster is founded by one release. That and some later ones store work and are killed, and this one must find it all.
func TestWhatEarlierReleasesStoredOpensWhole(t *testing.T) {
	servers, workers := map[int]string{}, map[int]string{}
	for level, commit := range releaseAt {
		server, source := buildRelease(t, commit)
		servers[level], workers[level] = server, buildStoredWorker(t, source)
	}
	worker := filepath.Join(t.TempDir(), "worker")
	execute(t, "go", "build", "-o", worker, "./testdata/storedworker")
	for _, path := range paths {
		for _, isKilledAtEachFinish := range []bool{false, true} {
			t.Run(fmt.Sprint(path, isKilledAtEachFinish), func(t *testing.T) {
				s := newStore(t, path[0] > 2)
				var dump []byte
				for i, level := range path {
					s.keepsStrings = level >= 4
					s.openAsAdvised(servers[level])
					if level == 6 { // whose upgrade waits for all that a file must say
						s.mendConfiguration(path[0] < 4)
						dump = s.db.Dump(t)
					}
					if s.finish(); i > 0 && isKilledAtEachFinish {
						continue
					}
					s.leaveWork(fmt.Sprint(level, "-checkpoint"), workers[level])
					backup := s.takeCheckpoint()
					s.leaveWork(fmt.Sprint(level, "-log"), workers[level])
					if level < wire.OldestLevel {
						s.wantRefusalOfOldData(backup, map[int]string{2: "0.2.0", 3: "0.4.0", 4: "0.4.0", 5: "0.5.0"}[level])
					}
				}
				s.openAsAdvised(testbuild.Sluice(t))
				if s.finish(); isKilledAtEachFinish {
					s.openAsAdvised(testbuild.Sluice(t))
				}
				if path[0] < 4 && isKilledAtEachFinish {
					s.db.Restore(t, dump) // which might lack a statement of 0.2.0
					s.settleLostMarker()
				}
				s.findWork(worker)
			})
		}
	}
}

func buildStoredWorker(t *testing.T, source string) string {
	if err := os.CopyFS(filepath.Join(source, "storedworker"), os.DirFS("testdata/storedworker")); err != nil {
		t.Fatal(err)
	}
	execute(t, "go", "-C", source, "build", "-trimpath", "-o", "worker", "./storedworker")
	return filepath.Join(source, "worker")
}

// store is one node with a database and a desk, which refuses or delays some effects until it is mended.
type store struct {
	*deployment
	node      *cluster.Process
	db        *pgtest.Database
	mended    atomic.Bool
	delivered sync.Map // has the paths that have been served
	names     []string // of the work that has been left
	binary    string   // that the node last ran

	keepsStrings bool // the release that is running does not read a string as JSON text
}

// stated adds what a new file must say since 0.2.0.
func stated(text string) string {
	return strings.ReplaceAll(text, `tier = "irreversible"`, "tier = 'irreversible'\nnever_refuses = true\nresources = []\nschema.additionalProperties = true")
}

func emptyStore(t *testing.T) *store {
	return &store{deployment: &deployment{t: t, dir: t.TempDir()}, db: pgtest.Start(t)}
}

func newStore(t *testing.T, isStated bool) *store {
	s := emptyStore(t)
	s.db.Run(t, "CREATE TABLE orders (id text); CREATE TABLE archive (id text, document jsonb)")
	var keys sync.Map
	text := s.read("testdata/stored.toml")
	if isStated {
		text = stated(text)
	}
	s.prepare(text, func(w http.ResponseWriter, r *http.Request) {
		key, isRefused := r.Header.Get("Idempotency-Key"), strings.HasPrefix(r.URL.Path, "/refused")
		if first, _ := keys.LoadOrStore(r.URL.Path, key); first != key && !isRefused {
			t.Errorf("%s was sent with the keys %s and %s", r.URL.Path, first, key)
		}
		switch {
		case s.mended.Load():
			s.delivered.Store(r.URL.Path, key)
		case isRefused:
			w.WriteHeader(http.StatusUnprocessableEntity)
		default:
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "{}")
	})
	return s
}

func (s *store) file() string { return filepath.Join(s.dir, "sluice.toml") }

// prepare starts the desk, and sets up the node with a configuration.
func (s *store) prepare(text string, serve http.HandlerFunc) {
	t, desk := s.t, httptest.NewServer(serve)
	t.Cleanup(desk.Close)
	t.Setenv("DESK", desk.URL)
	t.Setenv("DATABASE", s.db.URL)
	var err error
	s.group, _, err = cluster.NewGroup(context.Background(), testbuild.Sluice(t), filepath.Join(s.dir, "logs"))
	s.must(err)
	t.Cleanup(s.group.Close)
	s.replicas, s.gateways = []string{s.freeAddr()}, []string{s.freeAddr()}
	t.Setenv("SLUICE_GATEWAY", s.gateways[0])
	t.Setenv("SLUICE_CLUSTER", "test")
	s.must(os.WriteFile(s.file(), []byte(text), 0o644))
	s.node = s.group.Add("node", cluster.Replica, "serve", "--cluster", "test", "--replicas", "1="+s.replicas[0], "--id", "1",
		"--data", s.data(0), "--config", s.file(), "--listen", s.gateways[0], "--found")
}

func kill(p *cluster.Process) {
	if p.Running() {
		p.Kill()
		<-p.Exited()
	}
}

// open kills the node, and starts a release on its disk. It returns what that has said if it refuses the disk.
func (s *store) open(binary string) (refusal string) {
	kill(s.node)
	log := filepath.Join(s.dir, "logs/node.log")
	before, _ := os.ReadFile(log)
	s.node.Replace(binary)
	s.must(s.node.Start())
	s.await("the node serves or stops", func() bool { return !s.node.Running() || s.succeeds("ready", s.gateways[0]) })
	if !s.node.Running() {
		return s.read(log)[len(before):] + " It has stopped."
	}
	s.binary = binary
	return ""
}

// openAsAdvised is open, and follows the advice of a refusal.
func (s *store) openAsAdvised(binary string) {
	if refusal := s.open(binary); refusal != "" {
		if s.wantIn(refusal, "by way of"); strings.Contains(refusal, fmt.Sprint("at least ", wire.OldestLevel)) {
			s.wantIn(refusal, "stopped before it had saved the new level")
		}
		s.wantIn("<"+s.open(s.binary)+">", "<>")
		s.takeCheckpoint() // as it would within the time that the advice gives
		s.wantIn("<"+s.open(binary)+">", "<>")
	}
}

func (s *store) finish() {
	s.await("the upgrade is finished", func() bool { return s.succeeds("upgrade", "finish") })
}

func (s *store) settleLostMarker() {
	var lost gjson.Result
	s.await("the marker is missed", func() bool {
		lost = gjson.Get(s.run("parked", "--json"), "parked.#(lost==true)")
		return lost.Exists()
	})
	s.wantIn(lost.Raw, "release 0.2.0")
	s.run("resolve", fmt.Sprintf("%d.%d", lost.Get("effect").Uint(), lost.Get("round").Uint()), "done")
}

func (s *store) takeCheckpoint() (backup string) {
	backup = filepath.Join(s.t.TempDir(), "backup")
	s.await("there is a checkpoint", func() bool { return s.succeeds("backup", s.replicas[0], backup) })
	return backup
}

// wantRefusalOfOldData has this release start on the disk, recover it and restore its backup. Each must name a release, and leave the log alone.
func (s *store) wantRefusalOfOldData(backup, release string) {
	kill(s.node)
	readLog := func() (all string) {
		segments, _ := filepath.Glob(filepath.Join(s.data(0), "data/log/*"))
		for _, segment := range segments {
			all += segment + s.read(segment)
		}
		return all
	}
	before, restored := readLog(), s.t.TempDir()
	s.wantIn(s.open(testbuild.Sluice(s.t)), "by way of "+release)
	_, err := sluice(s.t.Context(), "recover", "--cluster", "test", "--replicas", "1="+s.replicas[0], "--id", "1", "--data", s.data(0), "--accept-loss")
	s.wantIn(fmt.Sprint(err), "by way of "+release)
	_, err = sluice(s.t.Context(), "restore", backup, "--id", "1", "--data", restored)
	s.wantIn(fmt.Sprint(err), "by way of "+release)
	if _, err := os.Stat(filepath.Join(restored, "data")); err == nil || before == "" || readLog() != before {
		s.t.Fatal("a refusal has changed the log, or left a restored disk")
	}
}

func (s *store) succeeds(args ...string) bool {
	_, err := sluice(s.t.Context(), args...)
	return err == nil
}

func (s *store) startWorker(name, binary string) *cluster.Process {
	worker := s.group.Add(name, cluster.Worker, s.gateways[0])
	worker.Replace(binary)
	s.must(worker.Start())
	return worker
}

func (s *store) post(method, workflow, members string) gjson.Result {
	answer, err := s.tryPost(method, workflow, members)
	s.must(err)
	return answer
}

func (s *store) tryPost(method, workflow, members string) (gjson.Result, error) {
	body := strings.TrimSuffix(fmt.Sprintf(`{"workflow":%q,%s`, workflow, members), ",") + "}"
	request, err := http.NewRequest(http.MethodPost, "http://"+s.gateways[0]+"/v1/"+method, strings.NewReader(body))
	if err != nil {
		return gjson.Result{}, err
	}
	request.Header.Set("Sluice-Cluster", "test")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return gjson.Result{}, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	return gjson.ParseBytes(answer), err
}

// commit makes calls, each a tool's name and its arguments, and returns the last answer. The workflow's result is its id.
func (s *store) commit(workflow string, calls ...string) (last string) {
	s.t.Helper()
	s.post("Begin", workflow, `"attempt":1`)
	for _, call := range calls {
		tool, arguments, _ := strings.Cut(strings.ReplaceAll(call, "ID", workflow), " ")
		last = s.post("Call", workflow, fmt.Sprintf(`"attempt":1,"tool":%q,"arguments":%s`, tool, arguments)).Raw
	}
	s.wantIn(last+s.post("Commit", workflow, fmt.Sprintf(`"attempt":1,"calls":%d,"result":%q`, len(calls), workflow)).Raw, "COMMITTED")
	return last
}

func (s *store) wantIn(text, part string) {
	s.t.Helper()
	if !strings.Contains(text, part) {
		s.t.Fatalf("got %s, want it to contain %s", text, part)
	}
}

func (s *store) leaveWork(name, workerBinary string) {
	s.names = append(s.names, name)
	if len(s.names) == 1 { // a later worker would run what waits
		worker := s.startWorker("founder", workerBinary)
		s.await("the workflow is offered", func() bool {
			return s.post("Submit", "first", `"name":"note","input":"first"`).Get("state").Str == "COMMITTED"
		})
		kill(worker)
	}
	s.commit("record-"+name, `notes.put {"key":"ID","value":"ID"}`)
	s.commit("row-"+name, `order {"id":"ID"}`)
	s.commit("refused-"+name, `send {"path":"ID"}`)
	s.await("the refused effect is parked", func() bool { return strings.Contains(s.run("parked", "--json"), "refused-"+name) })
	document := `"[5]"`
	if s.keepsStrings {
		document = "[5]"
	}
	s.commit("owed-"+name, `send {"path":"ID"}`, `archive {"id":"ID","document":`+document+`}`)
	s.wantIn(s.post("Submit", "due-"+name, `"name":"note","input":"due-`+name+`"`).Raw, `"state"`)
	s.wantIn(s.post("Submit", "later-"+name, `"name":"note","input":"later","delay_ms":86400000`).Raw, "WAITING")
}

func (s *store) findWork(workerBinary string) {
	parked := gjson.Get(s.run("parked", "--json"), "parked").Array()
	if len(parked) != len(s.names) || s.db.Text(s.t, "SELECT id FROM archive WHERE id <> 'confirmed'") != "" {
		s.t.Fatalf("%d effects were parked, and none archived. Now these are parked: %v", len(s.names), parked)
	}
	s.mended.Store(true)
	for _, effect := range parked {
		s.run("resolve", fmt.Sprintf("%d.%d", effect.Get("effect").Uint(), effect.Get("round").Uint()), "retry")
	}
	s.startWorker("worker", workerBinary)
	for _, name := range s.names {
		for _, kind := range []string{"record-", "row-", "refused-", "owed-"} {
			s.wantIn(s.post("GetOutcome", kind+name, "").Get("result").Str, kind+name)
		}
		s.wantIn(s.commit("read-"+name, `notes.get {"key":"record-`+name+`"}`), "record-"+name)
		s.wantIn(s.post("GetSubmission", "due-"+name, `"wait_ms":60000`).Raw, "noted due-"+name)
		s.wantIn(s.post("GetSubmission", "later-"+name, "").Raw, "WAITING")
		s.await("all is delivered, with the meaning that it had", func() bool {
			_, retried := s.delivered.Load("/refused-" + name)
			_, resent := s.delivered.Load("/owed-" + name)
			return retried && resent && s.db.Text(s.t, "SELECT document FROM archive WHERE id = $1", "owed-"+name) == "[5]"
		})
	}
	s.commit("last row", `order {"id":"ID"}`)
	s.wantIn(s.db.Text(s.t, "SELECT count(*), count(DISTINCT id) FROM orders"), fmt.Sprintf("%d,%[1]d", len(s.names)+1))
}

// mendConfiguration applies a file with all that 0.5.0 asks for.
// A file from before 0.3.0 stores no string as JSON any more, and keeps one once it has been applied again.
func (s *store) mendConfiguration(readsStringsAsJSON bool) {
	file := filepath.Join(s.dir, "stated.toml")
	s.must(os.WriteFile(file, []byte(stated(s.read("testdata/stored.toml"))+"# mended\n"), 0o644))
	if !readsStringsAsJSON {
		s.run("config", "apply", file, "--replaces", "0")
		return
	}
	s.post("Begin", "unconfirmed", `"attempt":1`)
	s.wantIn(s.post("Call", "unconfirmed", `"attempt":1,"tool":"archive","arguments":{"document":"[5]"}`).Raw, "apply the configuration again")
	_, err := sluice(s.t.Context(), "config", "apply", file, "--replaces", "0")
	s.wantIn(fmt.Sprint(err), "tools.archive.request: $2")
	s.run("config", "apply", file, "--replaces", "0", "--keep-strings")
	s.await("the gateway has the new version", func() bool {
		return strings.Contains(s.post("Call", "unconfirmed", `"attempt":1,"tool":"archive","arguments":{"document":"[5]"}`).Raw, "HELD")
	})
	s.commit("confirmed", `archive {"id":"ID","document":"[5]"}`)
	s.await("the string is stored", func() bool { return s.db.Text(s.t, "SELECT document FROM archive WHERE id = 'confirmed'") == `"[5]"` })
}
