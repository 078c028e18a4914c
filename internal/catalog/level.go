package catalog

import (
	"fmt"
	"strings"
)

// newKey is a key of the configuration that gateways know only from some protocol level on.
type newKey struct {
	level uint32
	name  string
}

func (c *Catalog) findNewKeys(file *table) {
	c.findKeysOfLevel6(file)
}

func (c *Catalog) noteKeyOf(level uint32, name string) {
	c.newKeys = append(c.newKeys, newKey{level, name})
}

// CheckKnownAt returns an error if the configuration has a key that a gateway of the level in force may not know.
// Every gateway parses the stored text, and one that cannot must stop.
func (c *Catalog) CheckKnownAt(level uint32) error {
	var unknown []string
	var needed uint32
	for _, key := range c.newKeys {
		if key.level > level {
			unknown, needed = append(unknown, key.name), max(needed, key.level)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	return fmt.Errorf("%s can be used from protocol level %d, and the cluster is at level %d: run `sluice upgrade finish` first",
		strings.Join(unknown, ", "), needed, level)
}
