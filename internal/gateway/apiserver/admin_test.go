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

func TestARestoredPreparationShowsNoKey(t *testing.T) {
	tools := &catalog.Catalog{Services: map[string]*catalog.Service{"db": {HasLane: true}, "store": {}}}
	for service, hasKey := range map[string]bool{"db": false, "store": true} {
		e := &wire.Effect{Id: 9, Service: service, Steps: []byte{0}, KeyId: 5, Links: &wire.Links{Intent: 3}}
		if key := listedKey("c", tools, e); (key != "") != hasKey {
			t.Errorf("what was sent to %s is listed with the key %q", service, key)
		}
	}
}
