package node_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/internal/lab/knownbug"
	"sluice/internal/replica"
)

// longPageCluster has a proxy before its shop, which answers the next request with a page, and passes on all others.
func longPageCluster(t *testing.T, status int, page string) *cluster {
	c := prepare(t)
	var answered atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answered.Swap(true) {
			c.shop.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.WriteHeader(status)
		_, _ = io.WriteString(w, page)
	}))
	t.Cleanup(proxy.Close)
	c.text = regexp.MustCompile(`http://[^"]+`).ReplaceAllString(c.text, proxy.URL)
	c.configure()
	c.launch(replica.Config{Found: true}, vfs.NewMem())
	return c
}

func TestLongPageOfAProxyIsNoAnswer(t *testing.T) {
	if knownbug.Open(t, "web-page-as-answer") {
		return
	}
	const start, end = "<!DOCTYPE html><html><body>Back soon", "</body></html>"
	for name, page := range map[string]string{
		"short":                   start + end,
		"with a picture in it":    start + `<img src="data:image/png;base64,` + strings.Repeat("A", 300<<10) + `">` + end,
		"with an XML declaration": `<?xml version="1.0" encoding="utf-8"?>` + "\n" + start + end,
	} {
		t.Run(name+"/mail", func(t *testing.T) {
			t.Parallel()
			c := longPageCluster(t, http.StatusOK, page)
			c.once("w", "mail", "{'key':'ticket'}")
			c.delivered("mail ticket")
		})
		t.Run(name+"/read", func(t *testing.T) {
			t.Parallel()
			c := longPageCluster(t, http.StatusNotFound, page)
			w := c.begin("w")
			got := w.call("get", "{'key':'a'}").Get("answer.value").Raw
			if state := w.commit().Get("outcome.state").Str; got != "10" && state == "COMMITTED" {
				t.Errorf("a workflow committed on a=%s, and the shop has 10", got)
			}
		})
	}
}
