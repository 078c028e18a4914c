//go:build integration

package pgdriver_test

import (
	"bytes"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sluice/internal/gateway/driver"
)

// The standby goes on answering, and receives nothing more. It is then promoted.
func TestALaneThatListensConfirmsNothingThatItsStandbyLacks(t *testing.T) {
	for name, grants := range map[string]string{"with pg_sleep": "", "without": "REVOKE EXECUTE ON FUNCTION pg_sleep FROM public"} {
		t.Run(name, func(t *testing.T) {
			p := startPair(t)
			p.db.Run(t, "CREATE ROLE app LOGIN; GRANT ALL ON ALL TABLES IN SCHEMA public TO app;"+grants)
			var spells atomic.Int64
			tapped, err := url.Parse(p.standby.Tap(t, func(data []byte, toServer bool) bool {
				if toServer && bytes.Contains(data, []byte("pg_sleep")) {
					spells.Add(1)
				}
				return true
			}))
			p.must(err)
			p.db.URL = strings.Replace(p.db.URL, tapped.User.String()+"@", "app@", 1)
			p.awaitHosts(p.db.Address, tapped.Host)
			p.await(func() bool {
				p.one("accepted", p.call("nothing", "{}"))
				return spells.Load() > 0 && p.after > 20
			})
			receiver, err := strconv.Atoi(p.standby.Text(t, "SELECT pid FROM pg_stat_wal_receiver"))
			p.must(err)
			p.one("accepted", p.call("nothing", "{}"))
			p.must(syscall.Kill(receiver, syscall.SIGSTOP))
			_, answer := p.request(p.driver, time.Now().Add(time.Second), p.batch(steps{p.call("set", "{}")}))
			p.must(syscall.Kill(receiver, syscall.SIGCONT))
			if answer.Kind == driver.Done {
				t.Fatalf("got %+v", answer)
			}
			p.one("accepted", p.call("set", "{}"))
			p.promote()
			p.wantIn(p.standby.Text(t, "TABLE counter"), "1")
		})
	}
}
