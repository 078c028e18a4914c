package client_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"sluice/client"
	"sluice/client/clienttest"
)

type stop struct {
	City string `json:"city"`
	Zip  string `json:"zip,omitempty"`
}

type shipment struct {
	Crates  int            `json:"crates"`
	UserID  string         `json:"userID"`
	Insured bool           `json:"insured"` // which another worker's type takes to be true if it is absent
	Paid    bool           `json:"paid,omitempty"`
	Account int64          `json:"account,string"`
	At      time.Time      `json:"at"`
	To      stop           `json:"to,omitzero"`
	Stops   []stop         `json:"stops"`
	Parts   []int          `json:"parts"`
	Counts  map[string]int `json:"counts"`
	Note    string
}

// upgraded has a default, and reads its count from an old name.
type upgraded struct {
	Count int `json:"count"`
}

func (u *upgraded) UnmarshalJSON(data []byte) error {
	stored := struct{ Count, Qty int }{Count: 1}
	err := json.Unmarshal(data, &stored)
	u.Count = cmp.Or(stored.Qty, stored.Count)
	return err
}

// updated stores some JSON, reads it as a T and updates it. It returns what is then stored, or the error.
func updated[T any](t *testing.T, c *client.Client, stored string, members client.Members) string {
	records := client.NewRecords[T](new(client.App), client.Collection{Name: "orders"})
	got, err := client.Run(t.Context(), c, client.Workflow{ID: rand.Text()}, func(ctx context.Context, tx *client.Tx) (json.RawMessage, error) {
		_, putErr := client.Call[any](ctx, tx, "orders.put", client.Args{"key": "1", "value": json.RawMessage(stored)})
		_, _, getErr := records.Get(ctx, tx, "1")
		if err := cmp.Or(putErr, getErr, records.Update(ctx, tx, "1", members)); err != nil {
			return nil, err
		}
		return client.Call[json.RawMessage](ctx, tx, "orders.get", client.Args{"key": "1"})
	})
	if err != nil {
		return err.Error()
	}
	return string(got.Value)
}

func TestAnUpdateWritesOnlyItsMembersOrIsRefused(t *testing.T) {
	c := clienttest.Start(t, longLeases+"[records.orders]").Client
	type members = client.Members
	crates, moss := members{"crates": 4}, []stop{{City: "Moss"}}
	for _, row := range []struct {
		update  func(*testing.T, *client.Client, string, members) string
		stored  string
		members members
		want    string // JSON, or words of the error
	}{
		{updated[shipment], `{"crates":3}`, crates, `{"crates":4}`},
		{updated[shipment], `{"paid":true,"Paid":false}`, crates, "two members that its type takes for one"},
		{updated[shipment], `{"crates":3}`, members{"insured": false, "paid": false}, `{"crates":3,"insured":false,"paid":false}`},
		{updated[shipment], `{"z":1,"at":"2027-01-06T10:00:00.000Z","to":{"street":"Kai"}}`, crates, `{"z":1,"at":"2027-01-06T10:00:00.000Z","to":{"street":"Kai"},"crates":4}`},
		{updated[shipment], `{"crates":null,"insured":null}`, crates, `{"crates":4,"insured":null}`},
		{updated[shipment], `{}`, members{"account": 7}, `{"account":"7"}`},
		{updated[shipment], `{"counts":{"a":1,"A":2}}`, members{"counts": map[string]int{"a.b": 1}}, `{"counts":{"a.b":1}}`},
		{updated[shipment], `{"stops":[{"city":"Oslo","zip":""}]}`, members{"stops": moss}, `{"stops":[{"city":"Moss"}]}`},
		{updated[shipment], `{"stops":[{"pier":2}]}`, members{"stops": nil}, `{"stops":null}`},

		{updated[shipment], `{"stops":[{"city":"Oslo","street":""}]}`, members{"stops": moss}, "would lose orders/1.stops[0].street"},
		{updated[shipment], `{"to":{"street":"Kai"}}`, members{"to": moss[0]}, "would lose orders/1.to"},
		{updated[shipment], `{"parts":[null,1]}`, members{"parts": []int{0, 1, 2}}, "would lose orders/1.parts[0]"},
		{updated[shipment], `{"userId":"ada"}`, crates, `has the member "userId", which its type calls "userID"`},
		{updated[shipment], `{"note":""}`, crates, `which its type calls "Note"`},
		{updated[shipment], `{"Crates":2,"crates":3}`, crates, `has the member "Crates"`},
		{updated[shipment], `{"stops":[{"City":"Oslo"}]}`, crates, `has the member "City"`},
		{updated[shipment], `{"Paid":false}`, members{"paid": true}, `has the member "Paid"`},
		{updated[shipment], `{}`, members{"Crates": 4}, "no field named"},
		{updated[shipment], `{}`, members{"crates": "4"}, "does not fit"},
		{updated[shipment], `{}`, members{"crates": nil}, "would be read back as 0"},
		{updated[shipment], `{}`, members{"to": members{"city": "Moss", "pier": 2}}, "would be read back as"},
		{updated[int], `3`, crates, "use Set"},

		{updated[upgraded], `{"street":"Kai"}`, members{"count": 7}, `{"street":"Kai","count":7}`},
		{updated[upgraded], `{"qty":10}`, members{"count": 7}, "would be read back as 10"},
	} {
		got := row.update(t, c, row.stored, row.members)
		if got != row.want && (row.want[0] == '{' || !strings.Contains(got, row.want)) {
			t.Errorf("%s with %v:\n got %s\nwant %s", row.stored, row.members, got, row.want)
		}
	}
}

func TestSetDoesNotDropWhatItsTypeCannotSeeInAList(t *testing.T) {
	var app client.App
	routes := client.NewRecords[[]stop](&app, client.Collection{Name: "routes"})
	run := startApp(t, &app)
	for stored, words := range map[string]string{`[{"city":"Oslo","zip":""}]`: "", `[{"city":"Oslo","pier":2}]`: "would lose routes/1[0].pier"} {
		wantError(t, run(func(ctx context.Context, tx *client.Tx) error {
			_, putErr := client.Call[any](ctx, tx, "routes.put", client.Args{"key": "1", "value": json.RawMessage(stored)})
			route, _, getErr := routes.Get(ctx, tx, "1")
			return cmp.Or(putErr, getErr, routes.Set(ctx, tx, "1", append(route, stop{City: "Moss"})))
		}), words)
	}
}
