package catalog

import (
	"strings"
	"testing"
)

func parseWithRate(rate string) (*Catalog, error) {
	return Parse("f", []byte(`tools.book = { service = "s", request.path = "/", schema.properties.carrier.type = "string" }
		services.s = { url = "http://s", done = "2xx", rate = `+rate+` }`))
}

func TestABadRateIsNamed(t *testing.T) {
	for rate, want := range map[string]string{
		`0`: "services.s.rate: must be a number", `-1`: "must be a number", `nan`: "must be a number", `"20/s"`: "such as 20",
		`{ key = "{carrier}" }`:                 "rate.per_second: is required",
		`{ per_second = 1, burst = 2 }`:         "rate.burst: unknown key",
		`{ per_second = 1, key = "carrier" }`:   "rate.key: must name an argument",
		`{ per_second = 1, key = "{carier}" }`:  "rate.key: no tool of this service has the argument {carier}",
		`{ per_second = 1, key = "{@result}" }`: "rate.key: {@result} is not available",
	} {
		if _, err := parseWithRate(rate); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", rate, err)
		}
	}
}

func TestARatesKeyIsTheSameHoweverItsArgumentIsSpelt(t *testing.T) {
	c, err := parseWithRate(`{ per_second = 0.5, key = "{carrier}" }`)
	if err != nil {
		t.Fatal(err)
	}
	key := func(arguments string) uint64 { return c.Services["s"].Rate.KeyOf([]byte(arguments)) }
	if ups := key(`{"carrier":"ups"}`); ups != key(`{"n":1,"carrier":"\u0075ps"}`) || ups == key(`{"carrier":"dhl"}`) || key(`{}`) != 0 {
		t.Error("calls have the wrong keys")
	}
}
