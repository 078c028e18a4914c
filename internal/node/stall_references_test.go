// These tests bound how long others wait, and the race detector makes the work ten times slower: see `make test-stalls`.

//go:build !race

package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/client"
)

// A held call returns a list of 200 kB, and twelve later calls of the run each reference 1,500 of its elements.
func TestReferencesToManyPartsOfOneResultDoNotStopTheCluster(t *testing.T) {
	c := start(t)
	app := new(client.App)
	list := client.Irreversible(app, client.Tool{Name: "list", Unkeyed: true, Resources: []string{}, MayRefuse: true}, func(context.Context, parcel) ([100_000]int, error) { return [100_000]int{}, nil })
	worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
	must(t, err)
	defer worker.Close()
	other := c.dial(c.gateways[1])
	_, err = client.Run(t.Context(), worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		result, err := list.Call(ctx, tx, parcel{"all"})
		for call := 0; call < 12 && err == nil; call++ {
			var text strings.Builder
			for i := range 1500 {
				text.WriteString(result.Ref(fmt.Sprint(99_999 - call*1500 - i)))
			}
			_, err = client.Call[any](ctx, tx, "mail", client.Args{"key": text.String()})
		}
		return nil, err
	})
	if err != nil {
		t.Logf("it was refused: %v", err)
	}
	var longest time.Duration
	for i, start := 0, time.Now(); time.Since(start) < 5*time.Second; i++ {
		began := time.Now()
		if _, err := client.Run(t.Context(), other, client.Workflow{ID: fmt.Sprint("other", i)}, func(context.Context, *client.Tx) (any, error) {
			return nil, nil
		}); err != nil {
			t.Error(err)
		}
		longest = max(longest, time.Since(began))
		time.Sleep(20 * time.Millisecond)
	}
	if t.Logf("the longest wait was %v", longest); longest > 3*time.Second {
		t.Errorf("an empty workflow on another gateway waited for %v", longest)
	}
}
