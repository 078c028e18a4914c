package apiserver

import (
	"testing"

	"sluice/internal/catalog"
	"sluice/internal/transport/wire"
)

func TestAParkedUndoShowsItsKeyAndTheResultOfItsCall(t *testing.T) {
	undo := &wire.Effect{Id: 5, Generation: 1, Undo: true, Parked: &wire.Result{}, References: []*wire.Reference{{Result: []byte(`{"id":7}`)}}}
	if got := describeParked("c", new(catalog.Catalog), undo); got.Key != "c-5-1" || got.CallResultJson != `{"id":7}` {
		t.Errorf("got %v", got)
	}
}
