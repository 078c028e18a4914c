package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"sluice/internal/catalog/template"
)

// Rate is how many requests a service takes from the whole cluster.
type Rate struct {
	PerSecond float64        // 0 if the file does not say
	key       *template.Text // nil if all requests share the rate
}

// HasKeys reports whether each key has the whole rate to itself.
func (r Rate) HasKeys() bool { return r.key != nil }

// KeyOf returns the hash of a call's key. It is 0 for all calls whose arguments give none.
func (r Rate) KeyOf(arguments []byte) uint64 {
	if r.key == nil {
		return 0
	}
	key, err := r.key.Plain(&template.Values{Arguments: arguments})
	if err != nil {
		return 0
	}
	return xxhash.Sum64String(key) | 1
}

// parseRate reads rate = 20, or rate = { per_second = 20, key = "{account}" }.
func parseRate(service *table) Rate {
	if _, isTable := service.values["rate"].(map[string]any); !isTable {
		return Rate{PerSecond: parsePerSecond(service, "rate")}
	}
	t := service.table("rate")
	defer t.finish()
	t.require("per_second")
	rate := Rate{PerSecond: parsePerSecond(t, "per_second")}
	if source := t.text("key", ""); source != "" {
		rate.key = t.template("key", source, scope{arguments: &schema{}})
		if len(rate.key.Holes()) == 0 {
			t.failf("key", `must name an argument, as "{account}" does`)
		}
	}
	return rate
}

func parsePerSecond(t *table, key string) (perSecond float64) {
	const want = "a number of requests a second, from 0.0001 to 100000, such as 20 or 0.5"
	switch number := get[any](t, key, nil, want).(type) {
	case nil:
		return 0
	case int64:
		perSecond = float64(number)
	case float64:
		perSecond = number
	}
	if !(perSecond >= 0.0001 && perSecond <= 100_000) {
		t.failf(key, "must be %s", want)
	}
	return perSecond
}

// checkRateKeys finds a misspelt argument, with which all of a service's keys would share one rate.
func (c *Catalog) checkRateKeys(file *table) {
	for _, service := range inOrder(c.Services) {
		if !service.Rate.HasKeys() {
			continue
		}
		for _, hole := range service.Rate.key.Holes() {
			if !slices.ContainsFunc(inOrder(c.Tools), func(tool *Tool) bool { return tool.Service == service && tool.schema.declares(hole.Name) }) {
				file.failf("services."+service.Name+".rate.key", "no tool of this service has the argument {%s}", hole.Name)
			}
		}
	}
}
