package mcpserver

import (
	"context"
	"strings"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
)

// A submission's failure holds for every attempt of its id, so a model that was told to start over would do so for ever.
func TestAModelIsNotToldToStartOverWithAnIDThatHasFailedForGood(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, longLeases, "*")
	idle := client.Handle(func(context.Context, *client.Tx, any) (any, error) { return nil, nil })
	_, err := cluster.Client.Serve(t.Context(), map[string]client.Handler{"ship": idle}, 0)
	must(t, err)
	m := connect(t, serveHTTP(t, client.Config{Gateways: []string{cluster.Gateway}}), "")
	for id, input := range map[string]any{"with an input": 17, "with none": nil} {
		_, err = cluster.Client.Submit(t.Context(), client.Submission{Name: "ship", ID: id, Input: input, Delay: time.Hour})
		must(t, err)
		_, err = cluster.Client.Cancel(t.Context(), id, "the customer has called")
		must(t, err)
		if told := m.call("begin", object{"id": id}, statusAborted, "another id").Message; strings.Contains(told, "start over") {
			t.Errorf("%s: the model is told: %s", id, told)
		}
	}
}
