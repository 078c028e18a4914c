package catalog

import (
	"fmt"
	"strings"

	"sluice/internal/transport/wire"
)

// CheckKnownAt returns an error if the configuration has a key that a gateway of the level in force may not know.
// Every gateway parses the stored text, and one that cannot must stop.
func (c *Catalog) CheckKnownAt(level uint32) error {
	if level >= wire.Level || len(c.newKeys) == 0 {
		return nil
	}
	return fmt.Errorf("%s can be used from protocol level %d, and the cluster is at level %d: run `sluice upgrade finish` first",
		strings.Join(c.newKeys, ", "), wire.Level, level)
}

// findNewKeys lists the keys that level 3 lacks.
func (c *Catalog) findNewKeys(file *table) {
	for _, key := range []string{"workflows", "schedules"} {
		if file.has(key) {
			c.newKeys = append(c.newKeys, key)
		}
	}
	file.each("services", func(name string, t *table) {
		for _, key := range []string{"rate", "throttled", "key_format", "in_doubt"} {
			if t.has(key) {
				c.newKeys = append(c.newKeys, t.field(key))
			}
		}
		for _, key := range accessKeys {
			if t.has(key) && c.Services[name].Driver != DriverSMTP {
				c.newKeys = append(c.newKeys, t.field(key))
			}
		}
	})
	file.each("records", func(name string, t *table) {
		for _, key := range []string{"held", "pinned", "sole_writer", "own_keys", "never_refuses"} {
			if t.has(key) && c.Records[name].Table != nil {
				c.newKeys = append(c.newKeys, t.field(key))
			}
		}
	})
	file.each("tools", func(name string, t *table) {
		if request := c.Tools[name].Request; request != nil && request.ErrorsRefuse {
			c.newKeys = append(c.newKeys, t.field("request.refused")+` = "error"`)
		}
		if t.has("isolation") {
			c.newKeys = append(c.newKeys, t.field("isolation"))
		}
		if t.has("repeat") && c.Tools[name].Service.Driver != DriverWorker { // an old gateway passes over that field of a declaration
			c.newKeys = append(c.newKeys, t.field("repeat"))
		}
	})
}
