package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// deployment is a Compose project or a Helm release, and the guide's commands for it.
type deployment struct {
	*machine
	replicas, gateways, home  []*container
	backup                    *container // may be nil
	found, foundHome, addHome []string
	worker                    string // its token
}

// live takes a deployment from its founding to the loss of all its disks.
func (d *deployment) live() {
	t := d.t
	d.start(slices.Concat(d.gateways, d.replicas)...)
	d.awaitUnfounded(d.replicas)
	if d.probe(d.gateways[0]) == nil {
		t.Fatal("a gateway is ready before the founding")
	}
	_, err := d.exec(d.replicas[0], d.found...)
	must(t, err)
	d.awaitReady(slices.Concat(d.replicas, d.gateways)...)
	d.refuses(d.replicas[0], d.found, "founded already")

	load := d.startLoad()
	load.awaitMore()
	leader := d.replicas[d.status().Leader-1]
	d.kill(leader)
	load.awaitMore()
	d.start(leader)
	d.awaitReady(d.replicas...)

	d.loseDisks(d.replicas[0])
	await(t, "the empty replica answers", func() error { return d.refusal(d.replicas[0], d.found, "founded already") })
	d.awaitReady(d.replicas...)

	d.start(d.home...)
	d.awaitUnfounded(d.home)
	_, err = d.exec(d.home[0], d.foundHome...)
	must(t, err)
	d.awaitReady(d.home...)
	_, err = d.operate(d.gateways[0], append(d.addHome, "--timeout=1m")...)
	must(t, err)
	load.awaitMore()
	load.stopAndCheck()
	d.checkDashboard()
	d.checkBackup()

	d.loseDisks(d.home...)
	d.awaitUnfounded(d.home)
	d.refuses(d.home[0], d.foundHome, "has that home already")
	d.loseDisks(d.replicas...)
	d.awaitUnfounded(d.replicas)
	await(t, "a gateway fails its probe", func() error {
		if d.probe(d.gateways[0]) == nil {
			return errors.New("it is ready")
		}
		return nil
	})
}

func (d *deployment) checkBackup() {
	if d.backup == nil {
		return
	}
	must(d.t, os.MkdirAll(d.backup.mounts["/backups"], 0o700))
	_, err := d.exec(d.backup, append([]string{"/sluice"}, d.backup.args...)...)
	must(d.t, err)
	if files, _ := filepath.Glob(d.backup.mounts["/backups"] + "/sluice-*/*"); len(files) != 2 {
		d.t.Errorf("the backup has %v", files)
	}
}

// awaitUnfounded waits until each replica fails its probe because it has heard the others, and they are all empty.
func (d *deployment) awaitUnfounded(group []*container) {
	d.t.Helper()
	for _, c := range group {
		await(d.t, c.host+" waits for a founding", func() error { return d.refusal(c, c.probe, "for a cluster to be founded") })
	}
}

func (d *deployment) refuses(c *container, command []string, reason string) {
	d.t.Helper()
	must(d.t, d.refusal(c, command, reason))
}

// refusal returns nil if a command fails for the given reason.
func (d *deployment) refusal(c *container, command []string, reason string) error {
	out, err := d.exec(c, command...)
	if err == nil {
		d.t.Fatalf("%s succeeds in %s: %s", command, c.host, out)
	}
	if !strings.Contains(out, reason) {
		return err
	}
	return nil
}

type status struct {
	Leader    int
	Committed int64
}

func (d *deployment) status() (s status) {
	out, err := d.operate(d.gateways[0], "status", "--json", "--timeout=1m")
	must(d.t, err)
	must(d.t, json.Unmarshal([]byte(out), &s))
	return s
}

// load runs workflows of one irreversible call through every gateway.
type load struct {
	*deployment
	begun, delivered atomic.Int64
	stopped          atomic.Bool
	running          sync.WaitGroup
}

// The service cannot deduplicate, so it sees any effect that is sent twice. The leases outlast any busy machine.
const configuration = `
[runtime]
lease = "1m"
relay_lease = "20s"
idle = "1m"

[services.desk]
url = %q
done = "2xx"
dedupe = "none"

[tools.send]
service = "desk"
resources = []
may_refuse = true
schema.additionalProperties = true
request = { path = "/send/{id}" }
`

func (d *deployment) startLoad() *load {
	l := &load{deployment: d}
	var paths sync.Map
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := paths.LoadOrStore(r.URL.Path, true); again {
			d.t.Errorf("%s is sent twice", r.URL.Path)
		}
		l.delivered.Add(1)
		fmt.Fprint(w, "{}")
	}))
	d.t.Cleanup(service.Close)
	must(d.t, os.WriteFile(filepath.Join(d.dir, "sluice.toml"), fmt.Appendf(nil, configuration, service.URL), 0o644))
	_, err := d.operate(d.gateways[0], "config", "apply", "/files/sluice.toml", "--replaces=0")
	must(d.t, err)

	d.t.Cleanup(l.stop)
	client := d.client()
	for _, gateway := range d.gateways {
		url := "https://" + d.port(gateway.host+":7420") + "/v1/"
		await(d.t, "a gateway has the tool", func() error {
			tools, err := d.request(client, http.MethodPost, url+"ListTools", d.worker, "{}")
			if !strings.Contains(tools, "send") {
				return fmt.Errorf("it lists %s: %v", tools, err)
			}
			return nil
		})
		// A call that is refused, and an abort, give the metrics that have a code their first samples.
		_, _ = d.request(client, http.MethodPost, url+"Begin", d.worker, `{"workflow":""}`)
		for _, method := range []string{"Begin", "Abort"} {
			_, err := d.request(client, http.MethodPost, url+method, d.worker, fmt.Sprintf(`{"workflow":%q,"attempt":1}`, gateway.host))
			must(d.t, err)
		}
		for range 3 {
			l.running.Go(func() {
				for ; !l.stopped.Load(); time.Sleep(50 * time.Millisecond) {
					if err := l.runWorkflow(client, url); err != nil {
						d.t.Error(err)
						return
					}
				}
			})
		}
	}
	return l
}

func (l *load) runWorkflow(client *http.Client, url string) (err error) {
	id := l.begun.Add(1)
	var answer string
	for _, step := range [][2]string{{"Begin", ""}, {"Call", fmt.Sprintf(`,"tool":"send","arguments":{"id":"%d"}`, id)}, {"Commit", `,"calls":1`}} {
		body := fmt.Sprintf(`{"workflow":"%d","attempt":1%s}`, id, step[1])
		answer, err = l.request(client, http.MethodPost, url+step[0], l.worker, body)
		// A gateway may turn new workflows away just after an election, and the protocol is to ask again.
		for step[0] == "Begin" && strings.Contains(answer, "OVERLOADED") && l.t.Context().Err() == nil {
			time.Sleep(100 * time.Millisecond)
			answer, err = l.request(client, http.MethodPost, url+step[0], l.worker, body)
		}
		if err != nil {
			return err
		}
	}
	if !strings.Contains(answer, "COMMITTED") {
		return fmt.Errorf("workflow %d ends with %s", id, answer)
	}
	return nil
}

func (l *load) awaitMore() { l.awaitDelivered(l.begun.Load() + 50) }

func (l *load) awaitDelivered(count int64) {
	await(l.t, fmt.Sprint(count, " effects are delivered"), func() error {
		if delivered := l.delivered.Load(); delivered < count {
			return fmt.Errorf("%d are", delivered)
		}
		return nil
	})
}

func (l *load) stop() {
	l.stopped.Store(true)
	l.running.Wait()
}

func (l *load) stopAndCheck() {
	l.stop()
	begun := l.begun.Load()
	l.awaitDelivered(begun)
	if committed := l.status().Committed; committed != begun || l.delivered.Load() != begun {
		l.t.Errorf("%d workflows made %d commits and %d effects", begun, committed, l.delivered.Load())
	}
	l.t.Logf("%d workflows committed, and each effect was sent once", begun)
}

// checkDashboard fails unless a gateway serves each metric that a panel uses, with the labels that the panel groups by.
func (d *deployment) checkDashboard() {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(d.t, json.Unmarshal([]byte(read(d.t, "../deploy/helm/sluice/dashboard.json")), &dashboard))
	served, err := d.request(d.client(), http.MethodGet, "https://"+d.port(d.gateways[0].host+":7420")+"/metrics", d.token, "")
	must(d.t, err)
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			metrics := regexp.MustCompile(`\b[a-z]+_\w+\b[^(]`).FindAllString(target.Expr, -1)
			if len(metrics) == 0 {
				d.t.Errorf("%s has no metric", target.Expr)
			}
			for _, metric := range metrics {
				name := metric[:len(metric)-1]
				sample := regexp.MustCompile(`(?m)^` + name + `[{ ].*`).FindString(served)
				if sample == "" {
					d.t.Errorf("the dashboard uses %s, which a gateway does not serve", name)
				}
				for _, grouping := range regexp.MustCompile(`by \((.*?)\)`).FindAllStringSubmatch(target.Expr, -1) {
					for label := range strings.SplitSeq(grouping[1], ", ") {
						if !strings.Contains(sample, label+`="`) {
							d.t.Errorf("the dashboard groups %s by %s, which it does not have", name, label)
						}
					}
				}
			}
		}
	}
}
