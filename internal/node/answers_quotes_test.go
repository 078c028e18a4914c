//go:build integration

package node_test

import (
	"context"
	"testing"

	"sluice/client"
)

func TestAMailQuotesOnlyAColumnThatItsStatementReturns(t *testing.T) {
	_, c := startWithWallets(t, `[tools.enrol]
service = "db"
tier = "irreversible"
never_refuses = true
resources = []
schema.properties = {}
request = { sql = "INSERT INTO owners VALUES ('cy', 'Cy') RETURNING name", min_rows = 1 }
`)
	misspelt := c.begin("misspelt")
	misspelt.call("enrol", "{}").has("answer.kind", "HELD")
	misspelt.call("mail", "{'key':'{{sluice:0.rows.0.nmae}}'}").fails(400, "INVALID", "enrol returns")
	misspelt.send("Abort", "")

	w := c.begin("w")
	w.call("enrol", "{}")
	w.call("mail", "{'key':'{{sluice:0.rows.0.name}}'}").has("answer.kind", "HELD")
	w.commit().has("outcome.state", "COMMITTED")
	c.delivered("mail Cy")
}

func TestAMailQuotesOnlyWhatAGoFunctionAlwaysReturns(t *testing.T) {
	t.Parallel()
	type label struct {
		Tracking string `json:"tracking"`
		Note     string `json:"note,omitempty"`
	}
	c, app := start(t), new(client.App)
	tool := client.Tool{Name: "label", Unkeyed: true, Resources: []string{}, NeverRefuses: true}
	print := client.Irreversible(app, tool, func(context.Context, parcel) (label, error) { return label{Tracking: "T1"}, nil })
	worker, err := app.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
	must(t, err)
	defer worker.Close()
	mail := func(member string) error {
		_, err := client.Run(t.Context(), worker, client.Workflow{ID: member}, func(ctx context.Context, tx *client.Tx) (any, error) {
			printed, err := print.Call(ctx, tx, parcel{"a"})
			if err == nil {
				_, err = client.Call[any](ctx, tx, "mail", client.Args{"key": printed.Ref(member)})
			}
			return nil, err
		})
		return err
	}
	wantError(t, mail("trackng"), "return type")
	wantError(t, mail("note"), "return type")
	must(t, mail("tracking"))
	c.delivered("mail T1")
}
