package apiserver

import (
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

func TestALostStatementShowsTheIDThatItDrew(t *testing.T) {
	payload, _ := (&wire.Payload{Tool: "order", Arguments: []byte(`{}`), Hold: []byte(`{"rows":[{"id":7}]}`)}).MarshalVT()
	steps, _ := (&wire.Steps{Steps: []*wire.Step{{Payload: payload}}}).MarshalVT()
	got := describeLostWrites(&catalog.Catalog{}, "shop", &wire.Confirmed{Steps: steps})
	if want := `{"writes":[{"arguments":{},"tool":"order","drew":{"id":7}}]}`; string(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
