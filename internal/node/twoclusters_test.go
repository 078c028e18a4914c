package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/replica"
)

func TestAClientStartsOnlyIfMostOfItsGatewaysAgree(t *testing.T) {
	launch := func(name string) []string {
		c := prepare(t)
		c.config.Cluster = name
		c.launch(replica.Config{Found: true, Cluster: name}, vfs.NewMem())
		c.status()
		return c.gateways
	}
	prod, staging := launch("prod"), launch("staging")
	closed := prepare(t).listen()
	closed.Close()
	for name, test := range map[string]struct {
		gateways []string
		starts   bool
	}{
		"one cluster":        {prod, true},
		"two clusters":       {[]string{prod[0], staging[0]}, false},
		"one of two is down": {[]string{prod[0], closed.Addr().String()}, true},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		worker, err := client.Dial(ctx, client.Config{Gateways: test.gateways})
		if cancel(); err == nil {
			worker.Close()
		}
		if (err == nil) != test.starts {
			t.Errorf("%s: %v", name, err)
		}
	}
}
