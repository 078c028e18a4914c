package client

import (
	"strings"
	"testing"
)

func TestAnOmittedObjectDoesNotLoseItsUnknownMembers(t *testing.T) {
	type order struct {
		N  int `json:"n"`
		To struct {
			City string `json:"city"`
		} `json:"to,omitzero"`
	}
	const foreign, moved = `{"n":0,"to":{"zip":"1"}}`, `{"n":0,"to":{"city":"Oslo"}}`
	if got, err := withUnknownMembers[order]([]byte(foreign), []byte(moved), "orders/1"); err == nil || !strings.Contains(err.Error(), "would lose them") {
		t.Errorf("got %s and %v, want a refusal", got, err)
	}
	for _, c := range []struct{ stored, next, want string }{
		{foreign, `{"n":1}`, `{"n":1,"to":{"zip":"1"}}`},
		{`{"n":0,"to":{"city":""}}`, moved, moved},
	} {
		if got, err := withUnknownMembers[order]([]byte(c.stored), []byte(c.next), "orders/1"); err != nil || string(got) != c.want {
			t.Errorf("got %s and %v, want %s", got, err, c.want)
		}
	}
}
