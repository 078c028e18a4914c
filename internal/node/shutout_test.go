package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

// The credentials are revoked for longer than a key's lifetime. Only the probes may be parked for that.
func TestAShutoutRefusesCommitsAndSparesTheEffectsThatWait(t *testing.T) {
	for name, statuses := range map[string]string{"listed": "[401, 503]", "unlisted": "[503]"} {
		t.Run(name, func(t *testing.T) {
			onFakeClock(t, func(t *testing.T) { revokeCredentials(t, "retry_statuses = "+statuses) })
		})
	}
}

func revokeCredentials(t *testing.T, statuses string) {
	c := start(t)
	must(t, c.apply(false, "[services.shop]", "[services.shop]\ntimeout = '2s'\nretry_timeout = '2s'\n"+statuses,
		`key_lifetime = "24h"`, "key_lifetime = '80s'"))
	c.shop.fail("/note", http.StatusUnauthorized)
	committed, refused := 0, 0
	for i := range 120 {
		w := c.begin(fmt.Sprint("w", i))
		answer := w.call("note", fmt.Sprintf("{'key':'%d'}", i))
		if !strings.Contains(answer.Raw, "keeps turning effects away") {
			answer = w.commit()
		}
		if strings.Contains(answer.Raw, "keeps turning effects away") {
			refused++
		} else {
			answer.has("outcome.state", "COMMITTED")
			committed++
		}
		time.Sleep(time.Second)
	}
	c.shop.fail("/note", 0)
	c.await("all is made or parked", func() bool {
		made, _ := c.shop.seen()
		return len(made)+int(c.status().Get("parked").Int()) == committed
	})
	if parked := c.status().Get("parked").Int(); refused < 40 || parked > 20 {
		t.Errorf("%d workflows were refused and %d committed, of which %d are parked", refused, committed, parked)
	}
	c.await("commits are taken again", func() bool { return !strings.Contains(c.status().Raw, `"refuses_commits":true`) })
	c.once("after", "note", "{'key':'after'}")
}
