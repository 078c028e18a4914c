package client

import (
	"cmp"
	"encoding/json"
	"testing"
	"time"
)

func TestAMemberThatIsOmittedAsZeroIsNotTakenForUnknown(t *testing.T) {
	type place struct {
		City string `json:"city"`
		Zip  string `json:"zip,omitempty"`
	}
	type order struct {
		Stops []place `json:"stops"`
	}
	const next = `{"stops":[{"city":"Moss"}]}`
	for stored, want := range map[string]string{
		`{"stops":[{"city":"Oslo","zip":""}],"note":""}`:    `{"note":"","stops":[{"city":"Moss"}]}`,
		`{"stops":[{"city":"Oslo","street":""}],"note":""}`: "",
	} {
		if got, err := withUnknownMembers[order]([]byte(stored), []byte(next), "order"); string(got) != want || (err != nil) != (want == "") {
			t.Errorf("%s becomes %s, %v", stored, got, err)
		}
	}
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

func TestATypeThatUnmarshalsItselfKeepsUnknownMembersAndDropsOldNames(t *testing.T) {
	got, err := withUnknownMembers[upgraded]([]byte(`{"qty":10,"street":"Kai 1"}`), []byte(`{"count":7}`), "item")
	if string(got) != `{"count":7,"street":"Kai 1"}` {
		t.Errorf("it becomes %s, %v", got, err)
	}
}

func TestANullIsNotWrittenBackAsZero(t *testing.T) {
	type bill struct {
		Price int   `json:"price"`
		Note  *int  `json:"note"`
		Parts []int `json:"parts"`
	}
	for _, row := range []struct {
		stored, next string
		refused      bool
	}{
		{`{"price":null}`, `{"price":0,"note":1,"parts":null}`, true},
		{`{"price":null,"note":null,"parts":null}`, `{"price":5,"note":null,"parts":null}`, false},
		{`{"parts":[null,1]}`, `{"price":0,"note":null,"parts":[2,0,1]}`, true},
		{`{"parts":[null,1]}`, `{"price":0,"note":null,"parts":[2,1]}`, false},
	} {
		if _, err := withUnknownMembers[bill]([]byte(row.stored), []byte(row.next), "bill"); (err != nil) != row.refused {
			t.Errorf("%s over %s: %v", row.next, row.stored, err)
		}
	}
}

func TestAFieldThatAnotherHidesIsRefused(t *testing.T) {
	type customer struct{ ID, Name string }
	type order struct {
		*customer
		ID string
	}
	for value, refused := range map[order]bool{
		{&customer{"7", "Ada"}, "1"}: true, {&customer{"7", "Ada"}, ""}: true, {&customer{"", "Ada"}, "1"}: false, {nil, "1"}: false,
	} {
		if _, err := encode(value); (err != nil) != refused {
			t.Errorf("%+v in order %q: %v", value.customer, value.ID, err)
		}
	}
}

func TestATimeCannotBeSearchedFor(t *testing.T) {
	if _, err := (Records[any]{"orders"}).Find(t.Context(), nil, Search{Field: "due", Equals: time.Now()}); err == nil {
		t.Error("it would miss an equal time in another zone")
	}
}
