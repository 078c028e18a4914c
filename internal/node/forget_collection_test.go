package node_test

import (
	"context"
	"strings"
	"testing"

	"sluice/api"
	"sluice/client"
)

func TestAnOperatorCanForgetCollectionsThatAreEmpty(t *testing.T) {
	t.Parallel()
	c, app := start(t), &client.App{}
	client.NewRecords[int](app, client.Collection{Name: "junk_a"})
	client.NewRecords[int](app, client.Collection{Name: "junk_b"})
	counts := client.NewRecords[int](app, client.Collection{Name: "counts"})
	worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
	must(t, err)
	_, err = client.Run(t.Context(), worker, client.Workflow{ID: "w"}, func(ctx context.Context, tx *client.Tx) (any, error) {
		return nil, counts.Set(ctx, tx, "a", 1)
	})
	must(t, err)
	worker.Close()

	admin := api.NewAdminClient(c.connect(c.gateways[0]))
	if _, err := admin.Forget(t.Context(), &api.ForgetRequest{Tool: "records.*"}); err == nil || !strings.Contains(err.Error(), "records.counts has records") {
		t.Errorf("forgetting a collection with records: %v", err)
	}
	left, err := admin.Forget(t.Context(), &api.ForgetRequest{Tool: "records.junk_*"})
	must(t, err)
	if len(left.Declarations) != 1 || left.Declarations[0].GetCollection().GetName() != "counts" {
		t.Errorf("the declarations are %v", left.Declarations)
	}
}
