package client

import (
	"cmp"
	"encoding/json"
	"strconv"
	"testing"
	"time"

	"sluice/internal/lab/knownbug"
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
	if _, err := (Records[any]{name: "orders"}).Find(t.Context(), nil, Search{Field: "due", Equals: time.Now()}); err == nil {
		t.Error("it would miss an equal time in another zone")
	}
}

func TestAWriteKeepsTheStoredNamesAndTimes(t *testing.T) {
	type stop struct {
		City string
		At   time.Time `json:",omitzero"`
		Paid bool      `json:",omitempty"`
	}
	type order struct {
		Crates  int
		Insured bool           `json:",omitempty"`
		At      time.Time      `json:",omitzero"`
		Last    stop           `json:",omitzero"`
		Stops   []stop         `json:",omitempty"`
		Counts  map[string]int `json:",omitempty"`
	}
	const at, refused = `"at":"2027-01-06T10:00:00.000Z"`, ""
	addACrate := func(o *order) { o.Crates++ }
	for _, row := range []struct {
		stored string
		change func(*order)
		want   string
	}{
		{`{` + at + `,"crates":3,"insured":false}`, addACrate, `{` + at + `,"crates":4,"insured":false}`},
		{`{` + at + `,"crates":3}`, func(o *order) { o.At = o.At.Add(time.Hour) }, `{"at":"2027-01-06T11:00:00Z","crates":3}`},
		{`{"crates":3,"insured":false}`, func(o *order) { o.Insured = true }, `{"crates":3,"insured":true}`},
		{`{"crates":3,"insured":true}`, func(o *order) { o.Insured = false }, `{"crates":3}`},
		{`{"counts":{"a":1},"crates":3}`, func(o *order) { o.Counts = map[string]int{"A": 1} }, `{"counts":{"A":1},"crates":3}`},
		{`{"crates":3,"last":{"city":"Oslo","street":"Kai"}}`, addACrate, `{"crates":4,"last":{"city":"Oslo","street":"Kai"}}`},
		{`{"crates":3,"last":{"city":"Oslo","street":"Kai"}}`, func(o *order) { o.Last.City = "Moss" }, refused},
		{`{"Crates":2,"crates":3}`, addACrate, refused},
		{
			`{"crates":3,"stops":[{` + at + `,"city":"Oslo","paid":false},{"city":"Moss","paid":false}]}`,
			func(o *order) { o.Stops[0].Paid = true; o.Stops = []stop{o.Stops[1], o.Stops[0], {City: "Voss"}} },
			`{"crates":3,"stops":[{"city":"Moss","paid":false},{` + at + `,"city":"Oslo","paid":true},{"city":"Voss"}]}`,
		},
	} {
		if got, err := writeBack(t, row.stored, row.change); got != row.want {
			t.Errorf("%s becomes %s, %v", row.stored, got, err)
		}
	}
}

func writeBack[T any](t *testing.T, stored string, change func(*T)) (string, error) {
	var value T
	if err := decode([]byte(stored), &value); err != nil {
		t.Fatal(err)
	}
	change(&value)
	got, err := withUnknownMembers[T]([]byte(stored), []byte(textOf(value)), "order")
	return string(got), err
}

func TestAnIndexedFieldIsNotWrittenUnderAnotherName(t *testing.T) {
	for field, refused := range map[string]bool{"Customer": true, "customer": false} {
		if err := checkIndexed([]string{field}, []byte(`{"Customer":"ada"}`), []byte(`{"customer":"ada"}`)); (err != nil) != refused {
			t.Errorf("with an index on %s: %v", field, err)
		}
	}
}

func TestAnAbsentMemberStaysAbsentUnderAPointer(t *testing.T) {
	type order struct {
		Crates  int   `json:"crates"`
		Insured *bool `json:"insured,omitempty"`
	}
	if got, err := writeBack(t, `{"crates":3}`, func(o *order) { o.Crates++ }); got != `{"crates":4}` {
		t.Errorf("it becomes %s, %v", got, err)
	}
}

func TestAnAbsentMemberIsWrittenOnlyIfItIsAssigned(t *testing.T) {
	if knownbug.Open(t, "set-rewrites-an-untouched-member") {
		return
	}
	type order struct {
		Crates  int  `json:"crates"`
		Insured bool `json:"insured"` // which another worker's type takes to be true if it is absent
	}
	untouched, _ := writeBack(t, `{"crates":3}`, func(o *order) { o.Crates++ })
	assigned, _ := writeBack(t, `{"crates":3}`, func(o *order) { o.Crates++; o.Insured = false })
	if untouched != `{"crates":4}` || assigned != `{"crates":4,"insured":false}` {
		t.Errorf("untouched it becomes %s, and assigned %s", untouched, assigned)
	}
}

func TestATagRenamesTheMemberThatAFieldHadWithoutIt(t *testing.T) {
	type order struct {
		Customer string `json:"customer"`
	}
	if got, err := writeBack(t, `{"Customer":"ada"}`, func(o *order) { o.Customer = "bob" }); got != `{"customer":"bob"}` {
		t.Errorf("it becomes %s, %v, which an index on the tag's name would miss", got, err)
	}
}

func TestATagInAnotherCaseDoesNotHideAMemberFromItsOtherReaders(t *testing.T) {
	if knownbug.Open(t, "go-set-renames-a-member") {
		return
	}
	type order struct {
		Crates int    `json:"crates"`
		UserID string `json:"userID"`
	}
	if got, err := writeBack(t, `{"crates":3,"userId":"ada"}`, func(o *order) { o.Crates++ }); err == nil && got != `{"crates":4,"userId":"ada"}` {
		t.Errorf("it becomes %s", got)
	}
}

func TestAKeyWithADotIsNotTakenForAPath(t *testing.T) {
	type event struct{ Data map[string]any }
	got, err := writeBack(t, `[{"data":{"Address":{"City":"Oslo"}}}]`, func(events *[]event) {
		*events = append(*events, event{map[string]any{"Address.City": "Moss"}})
	})
	if got != `[{"data":{"Address":{"City":"Oslo"}}},{"data":{"Address.City":"Moss"}}]` {
		t.Errorf("it becomes %s, %v", got, err)
	}
}

func TestAWriteOfALargeMapTakesLinearTime(t *testing.T) {
	type item struct{ Count int }
	stock := map[string]any{}
	for i := range 20_000 {
		stock[strconv.Itoa(i)] = map[string]int{"count": 5}
	}
	stored, start := textOf(stock), time.Now()
	for range 10 {
		documentOf([]byte(stored))
	}
	tenParses, start := time.Since(start), time.Now()
	_, err := writeBack(t, stored, func(stock *map[string]item) { (*stock)["1"] = item{4} })
	if took := time.Since(start); err != nil || took > 30*tenParses { // it takes about twenty parses, and thousands if it is quadratic
		t.Errorf("the write took %v, and ten parses %v: %v", took, tenParses, err)
	}
}
