package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"sluice/internal/lab/cluster"
	"sluice/internal/transport/auth"
)

// edit writes a file with one change to a configuration's text.
func (d *deployment) edit(name, text, old, changed string) (path string) {
	path = filepath.Join(d.dir, name)
	d.must(os.WriteFile(path, []byte(strings.Replace(text, old, changed, 1)), 0o644))
	return path
}

func TestAnEditOfAnOlderVersionDoesNotUndoAnotherOperatorsChange(t *testing.T) {
	d := newDeployment(t, "http://127.0.0.1:1")
	d.found()
	t.Setenv("SLUICE_GATEWAY", d.gateways[0])
	shared := d.run("config")
	guarded := d.edit("guarded.toml", shared, "[tools.send]", "[tools.send]\napproval = '1h'")
	d.run("config", "apply", guarded, "--by", "first")
	d.run("config", "apply", guarded) // a repeat changes nothing, and is no mistake

	_, err := sluice(t.Context(), "config", "apply", d.edit("late.toml", shared, `"20s"`, `"21s"`))
	if err == nil || !strings.Contains(err.Error(), "ops:first") {
		t.Errorf("the second edit of version 0: %v", err)
	}
	for _, flags := range [][]string{nil, {"--replaces", "0"}} {
		_, err := sluice(t.Context(), append([]string{"config", "apply", "testdata/operations.toml"}, flags...)...)
		if err == nil || !strings.Contains(err.Error(), "ops:first") {
			t.Fatalf("a file that was kept elsewhere, with the flags %q: %v", flags, err)
		}
	}
	d.run("config", "apply", d.edit("again.toml", d.run("config"), `"20s"`, `"21s"`))
	if now := d.run("config"); !strings.Contains(now, "approval") || !strings.Contains(now, "21s") || strings.Count(now, "sha256") != 1 {
		t.Errorf("the configuration is %s", now)
	}

	// A gateway accepts the file as the operator has it.
	address := d.freeAddr()
	args := append(d.serve(), "--config", guarded, "--listen", address, "--tokens", d.tokens)
	d.must(d.group.Add("gateway-4", cluster.Gateway, args...).Start())
	d.await("it serves", func() bool {
		_, err := sluice(t.Context(), "tools", "--gateway", address)
		return err == nil
	})
}

func TestANodesCertificateSaysWhenItEnds(t *testing.T) {
	d := newDeployment(t, "http://127.0.0.1:1")
	secure, err := auth.NodeTLS(d.certs)
	d.must(err)
	if days := time.Until(time.Unix(auth.Expiry(secure), 0)).Hours() / 24; days < 725 || days > 735 {
		t.Errorf("it ends in %.0f days, and not in two years", days)
	}
}

// Each change races with the death of the leader, so its operator may not hear whether it took effect.
func TestChangesThatRaceWithCrashesUnderLoadTakeEffectOnceAndRepeatNoEffect(t *testing.T) {
	service := newDesk(t)
	d := newDeployment(t, service.URL)
	d.apart = true
	d.found()
	stop := d.work()
	const changes = 3
	for i := range changes {
		service.awaitLoad(d)
		text := d.run("config", "--gateway", d.gateways[0])
		file := d.edit("next.toml", text, "[tools.hold]", fmt.Sprintf("[tools.new%d]\nservice = 'desk'\nresources = []\nmay_refuse = true\nschema.additionalProperties = true\nrequest = { path = '/' }\n[tools.hold]", i))
		dead, killed := d.leader(), make(chan struct{})
		go func() {
			defer close(killed)
			d.nodes[dead].Kill()
		}()
		d.await("the change is in force", func() bool {
			_, err := sluice(t.Context(), "config", "apply", file, "--gateway", d.gateways[i])
			return err == nil
		})
		<-killed
		if i == 1 {
			d.must(os.RemoveAll(d.data(dead)))
		}
		d.must(d.nodes[dead].Start())
		d.awaitReady(dead)
	}
	service.checkAllOnce(d, stop())
	for _, gateway := range d.gateways {
		d.await("a gateway has the last version", func() bool { return strings.Count(d.run("tools", "--gateway", gateway), "new") == changes })
	}
	if version := gjson.Get(d.run("config", "--json", "--gateway", d.gateways[0]), "version").Int(); version != changes {
		t.Errorf("%d changes made version %d", changes, version)
	}
}
