package client

import (
	"encoding/json"
	"testing"
)

func TestAnotherSDKsMarkForAFloatIsNotPassedOn(t *testing.T) {
	var got struct {
		Price json.Number
		Any   any
		Raw   json.RawMessage
	}
	if err := decode([]byte(`{"Price":19.99e0,"Any":[0.5e0,"1e0"],"Raw":2.0e0}`), &got); err != nil {
		t.Fatal(err)
	}
	if again, _ := json.Marshal(got); string(again) != `{"Price":19.99,"Any":[0.5,"1e0"],"Raw":2.0}` {
		t.Errorf("it is passed on as %s", again)
	}
}
