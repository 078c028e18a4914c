//go:build integration

package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"sluice/client"
)

func TestAMailQuotesOnlyAColumnThatItsStatementReturns(t *testing.T) {
	db, c := startWithWallets(t, `[tools.enrol]
service = "db"
tier = "irreversible"
never_refuses = true
resources = []
schema.properties = {}
request = { sql = "INSERT INTO owners VALUES (gen_random_uuid(), 'Cy') RETURNING name, NULL AS nickname", min_rows = 1 }
`)
	db.Run(t, "ALTER TABLE owners ALTER name SET NOT NULL")
	misspelt := c.begin("misspelt")
	misspelt.call("enrol", "{}").has("answer.kind", "HELD")
	misspelt.call("mail", "{'key':'{{sluice:0.rows.0.nmae}}'}").fails(400, "INVALID", "enrol returns")
	misspelt.send("Abort", "")

	w := c.begin("w")
	w.call("enrol", "{}")
	w.call("mail", "{'key':'{{sluice:0.rows.0.name}}'}").has("answer.kind", "HELD")
	w.commit().has("outcome.state", "COMMITTED")
	c.delivered("mail Cy")

	null := c.begin("null")
	null.call("enrol", "{}")
	null.call("mail", "{'key':'{{sluice:0.rows.0.nickname}}'}").has("answer.kind", "HELD")
	null.commit().has("outcome.state", "COMMITTED")
	c.await("the mail is parked", func() bool { return strings.Contains(c.curl("ListParked", "{}").Raw, "returned as null") })
	if effects, _ := c.shop.seen(); len(effects) != 1 {
		t.Errorf("the shop has had %q", effects)
	}
}

func TestAMailQuotesNoColumnThatIsDeclaredNullable(t *testing.T) {
	_, c := startWithWallets(t, `[tools.ship]
service = "db"
tier = "irreversible"
never_refuses = true
resources = []
schema.properties = {}
request = { sql = "INSERT INTO owners VALUES ('cy') RETURNING id, name, coalesce(name, 'none') AS shown", min_rows = 1 }
`)
	w := c.begin("w")
	w.call("ship", "{}").has("answer.kind", "HELD")
	w.call("mail", "{'key':'{{sluice:0.rows.0.name}}'}").fails(400, "INVALID", "coalesce")
	w.call("mail", "{'key':'{{sluice:0.rows.0.id}}-{{sluice:0.rows.0.shown}}'}").has("answer.kind", "HELD")
	w.commit().has("outcome.state", "COMMITTED")
	c.delivered("mail cy-none")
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

// Either worker may be given a call that the other's workflow has quoted.
func TestAFunctionsResultChangesOnlyWithItsVersionWhileItIsInUse(t *testing.T) {
	t.Parallel()
	type label struct {
		Tracking string `json:"tracking"`
	}
	type renamed struct {
		Number string `json:"number"`
	}
	c, older := start(t), new(client.App)
	tool := client.Tool{Name: "label", Keyed: true, KeyLifetime: time.Hour, Resources: []string{}, NeverRefuses: true}
	client.Irreversible(older, tool, func(context.Context, parcel) (label, error) { return label{}, errors.New("the printer is jammed") })
	startNewer := func() error {
		newer := new(client.App)
		client.Irreversible(newer, tool, func(context.Context, parcel) (renamed, error) { return renamed{"N1"}, nil })
		worker, err := newer.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
		if err == nil {
			worker.Close()
		}
		return err
	}
	worker, err := older.Start(t.Context(), client.Config{Gateways: c.gateways[:1]})
	must(t, err)
	defer worker.Close()
	wantError(t, startNewer(), "higher version")

	must(t, callAlone(t, worker, "w", "label"))
	worker.Close()
	c.await("only the owed call is in the way", func() bool {
		err := startNewer()
		wantError(t, err, "higher version")
		return !strings.Contains(fmt.Sprint(err), "live worker")
	})
	tool.Version = 2
	must(t, startNewer())
}
