package node_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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

func TestDeclaredFunctionsAreBoundedAndCanBeForgottenTogether(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := start(t)
		l := c.line()
		register := func(prefix string, functions, resources int) *api.Error {
			r := &api.Register{}
			for i := range functions {
				tool := &api.ToolDeclaration{Name: fmt.Sprint(prefix, i), Tier: "read", Resources: slices.Repeat([]string{"a"}, resources)}
				r.Declarations = append(r.Declarations, &api.Declaration{Kind: &api.Declaration_Tool{Tool: tool}})
			}
			return l.ask(&api.Request{Body: &api.Request_Register{Register: r}}).GetError()
		}
		if err := register("many", 8193, 1); !strings.Contains(err.GetMessage(), "8193 functions") {
			t.Errorf("too many functions: %v", err)
		}
		if err := register("wide", 1, 257); !strings.Contains(err.GetMessage(), "257 resources") {
			t.Errorf("too many resources: %v", err)
		}
		if err := cmp.Or(register("junk", 3, 256), register("", 0, 0)); err != nil { // the second withdraws the offers of the first
			t.Fatal(err)
		}
		c.mustHost(client.Tool{Name: "kept0"}, func() {}, c.gateways[0]) // by a worker whose heartbeats keep its offer alive
		admin := api.NewAdminClient(c.connect(c.gateways[0]))
		if _, err := admin.Forget(t.Context(), &api.ForgetRequest{Tool: "*"}); err == nil {
			t.Error("a function that is offered has been forgotten")
		}
		left, err := admin.Forget(t.Context(), &api.ForgetRequest{Tool: "junk*"})
		must(t, err)
		if len(left.Declarations) != 1 || left.Declarations[0].GetTool().GetName() != "kept0" {
			t.Errorf("the declarations are %v", left.Declarations)
		}
	})
}
