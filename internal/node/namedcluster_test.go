package node_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"sluice/client"
	"sluice/internal/replica"
)

func TestANewCallerThatNamesItsClusterIsServedByNoOther(t *testing.T) {
	c := prepare(t)
	c.config.Cluster = "staging"
	c.launch(replica.Config{Found: true, Cluster: "staging"}, vfs.NewMem())
	c.status()
	for name, served := range map[string]bool{"staging": true, "prod": false} {
		request, err := http.NewRequest(http.MethodPost, "http://"+c.gateways[0]+"/v1/Begin", strings.NewReader(`{"workflow":"w","attempt":1}`))
		must(t, err)
		request.Header.Set("Sluice-Cluster", name)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		response.Body.Close()
		if (response.StatusCode == http.StatusOK) != served {
			t.Errorf("an HTTP caller of %s gets %s", name, response.Status)
		}

		t.Setenv("SLUICE_CLUSTER", name)
		patience := 2 * time.Second
		if served {
			patience = maxWait
		}
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		worker, err := client.Dial(ctx, client.Config{Gateways: c.gateways})
		if cancel(); err == nil {
			worker.Close()
		}
		if (err == nil) != served {
			t.Errorf("a worker of %s gets %v", name, err)
		}
	}
}
