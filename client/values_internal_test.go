package client

import (
	"testing"
	"time"
)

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
