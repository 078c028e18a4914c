package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"sluice/api"
	"sluice/internal/replica/link"
	"sluice/internal/transport/auth"
	"sluice/internal/transport/workstream"
)

func (d *deployment) read(path ...string) string {
	text, err := os.ReadFile(filepath.Join(path...))
	d.must(err)
	return string(text)
}

// project replaces all the files in dir at once, as Kubernetes does with a Secret:
// each name is a link into ..data, which is a link to the latest version.
func (d *deployment) project(dir string, files map[string]string) {
	d.must(os.MkdirAll(dir, 0o755))
	version, err := os.MkdirTemp(dir, "..version")
	d.must(err)
	for name, text := range files {
		d.must(os.WriteFile(filepath.Join(version, name), []byte(text), 0o600))
		_ = os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)) // it exists after the first time
	}
	d.must(os.Symlink(version, filepath.Join(dir, "..next")))
	d.must(os.Rename(filepath.Join(dir, "..next"), filepath.Join(dir, "..data")))
}

// awaitLogged waits until each node has logged a message that many times.
func (d *deployment) awaitLogged(message string, times int) {
	for i := range d.nodes {
		d.await(fmt.Sprintf("node %d logs %q", i+1, message), func() bool {
			logs, _ := filepath.Glob(filepath.Join(d.dir, "logs", fmt.Sprint("node-", i+1, "*")))
			return len(logs) == 1 && strings.Count(d.read(logs[0]), message) >= times
		})
	}
}

func (d *deployment) clientTLS() *tls.Config {
	secure, err := auth.ClientTLS(os.Getenv("SLUICE_CA"))
	d.must(err)
	return secure
}

// openStream returns the tools that a token is shown, and a context that ends when the gateway hangs up.
func (d *deployment) openStream(token string) (tools int, open context.Context, err error) {
	conn, err := workstream.Dialer{TLS: d.clientTLS(), Token: token}.Dial(d.t.Context(), d.gateways[0])
	if err != nil {
		return 0, nil, err
	}
	d.t.Cleanup(conn.Close)
	var welcome api.Welcome
	d.must(conn.Read(&welcome))
	open, closed := context.WithCancel(context.Background())
	go func() {
		defer closed()
		_ = conn.Read(&api.WorkResponse{})
	}()
	return len(welcome.Tools), open, nil
}

func TestTokensChangeUnderLoadWithoutARestart(t *testing.T) {
	service := newDesk(t)
	d := newDeployment(t, service.URL)
	source, mount := d.tokens, filepath.Join(d.dir, "mounted")
	others := d.read(source)
	guest := d.run("token", source, "guest", "worker", "--cluster", "test", "--tools", "send,hold")
	publish := func(text string) { d.project(mount, map[string]string{"tokens.toml": text}) }
	publish(others)
	d.tokens = filepath.Join(mount, "tokens.toml")
	d.found()
	stop := d.work()
	service.awaitLoad(d)
	if _, _, err := d.openStream(guest); err == nil {
		t.Fatal("a token works before it is added")
	}
	_, bystander, err := d.openStream(d.worker)
	d.must(err)

	// The guest is added, and the token that carries the load gains a tool.
	all := strings.Replace(d.read(source), "'hold', 'send'", "'hold', 'send', 'more'", 1)
	publish(all)
	d.awaitLogged("using the new tokens", 1)
	_, open, err := d.openStream(guest)
	d.must(err)

	publish(others + "[[token")
	d.awaitLogged("ERROR refusing the new tokens", 1)
	if _, _, err := d.openStream(guest); err != nil || open.Err() != nil {
		t.Fatalf("after a broken file, a new stream gets %v and an open one %v", err, open.Err())
	}

	publish(strings.Replace(all, "'send', 'hold'", "'send'", 1))
	d.await("a narrowed token's stream is closed", func() bool { return open.Err() != nil })
	tools, open, err := d.openStream(guest)
	if err != nil || tools != 1 {
		t.Fatalf("a narrowed token is shown %d tools: %v", tools, err)
	}

	publish(all[:strings.LastIndex(all, "[[token]]")])
	d.await("a removed token's stream is closed", func() bool { return open.Err() != nil })
	if _, _, err := d.openStream(guest); err == nil {
		t.Error("a removed token opens a stream")
	}
	service.awaitLoad(d)
	if bystander.Err() != nil {
		t.Error("the stream of a token that lost nothing was closed")
	}
	service.checkAllOnce(d, stop())
}

func (d *deployment) reportedExpiry(gateway string) int64 {
	request, err := http.NewRequestWithContext(d.t.Context(), http.MethodGet, "https://"+gateway+"/metrics", nil)
	d.must(err)
	request.Header.Set("Authorization", "Bearer "+os.Getenv("SLUICE_TOKEN"))
	response, err := (&http.Transport{TLSClientConfig: d.clientTLS(), DisableKeepAlives: true}).RoundTrip(request)
	d.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	d.must(err)
	seconds, err := strconv.ParseFloat(string(regexp.MustCompile(`\nsluice_gateway_certificate_expiry_seconds (.*)`).FindSubmatch(text)[1]), 64)
	d.must(err)
	return int64(seconds)
}

func TestTheAuthorityIsReplacedUnderLoadWithoutARestart(t *testing.T) {
	service := newDesk(t)
	d := newDeployment(t, service.URL)
	old, issued := d.certs, time.Now().Unix()
	d.await("a new certificate would end later", func() bool { return time.Now().Unix() > issued })
	next := d.run("certs", filepath.Join(d.dir, "next"), "localhost")
	d.certs = filepath.Join(d.dir, "mounted")
	publish := func(certificate string, authorities ...string) {
		files := map[string]string{"node.pem": d.read(certificate, "node.pem"), "node-key.pem": d.read(certificate, "node-key.pem")}
		for _, dir := range authorities {
			files["ca.pem"] += d.read(dir, "ca.pem")
		}
		d.project(d.certs, files)
	}
	publish(old, old)
	d.must(os.WriteFile(os.Getenv("SLUICE_CA"), []byte(d.read(old, "ca.pem")+d.read(next, "ca.pem")), 0o644))
	d.found()
	stop := d.work()
	service.awaitLoad(d)
	stolen, err := auth.NodeTLS(old)
	d.must(err)
	stolen.RootCAs = d.clientTLS().RootCAs
	thief, _, err := link.Dial(t.Context(), d.replicas[0], stolen, link.Greeting{Role: link.Watch})
	d.must(err)
	go thief.Drain()

	publish(next, old)
	d.awaitLogged("ERROR refusing the new certificates", 1)
	for step, dirs := range [][]string{{old, old, next}, {next, old, next}, {next, next}} {
		select {
		case <-thief.Done():
			t.Fatalf("before step %d, a connection was closed whose authority is still trusted", step+1)
		default:
		}
		publish(dirs[0], dirs[1:]...)
		d.awaitLogged("using the new certificates", step+1)
		service.awaitLoad(d)
	}
	select {
	case <-thief.Done():
	case <-time.After(time.Minute):
		t.Error("a connection outlives its authority")
	}
	if _, _, err := link.Dial(t.Context(), d.replicas[0], stolen, link.Greeting{Role: link.Watch}); err == nil {
		t.Error("a certificate of the old authority is accepted")
	}

	t.Setenv("SLUICE_CA", filepath.Join(next, "ca.pem"))
	secure, err := auth.NodeTLS(next)
	d.must(err)
	for i, gateway := range d.gateways {
		d.awaitReady(i)
		if got := d.reportedExpiry(gateway); got != auth.Expiry(secure) {
			t.Errorf("gateway %d says that its certificate ends at %d, and not at %d", i+1, got, auth.Expiry(secure))
		}
	}
	service.awaitLoad(d)
	service.checkAllOnce(d, stop())
}
