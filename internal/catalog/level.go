package catalog

import (
	"fmt"
	"slices"
	"strings"

	"sluice/internal/transport/wire"
)

// newKey is a key of the configuration that gateways know only from some protocol level on.
type newKey struct {
	level uint32
	name  string
}

func (c *Catalog) findNewKeys(file *table) {
	c.findKeysOfLevel7(file)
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

// CheckStatedAfter is CheckStated for a file that replaces a stored one. Until an upgrade is finished, it may lack what that lacks. Otherwise:
//
//	two services must be merged, and one is always busy     the file that retires its tools is refused, since it still has both
func (c *Catalog) CheckStatedAfter(stored *Catalog, name string, level uint32) error {
	if level >= wire.Level {
		return c.CheckStated(name)
	}
	lacked := stored.lacks()
	return reportUnstated(name, slices.DeleteFunc(c.lacks(), func(line string) bool { return slices.Contains(lacked, line) }))
}

// CheckStatedFunctions is all that is asked of a worker until an upgrade is finished. A function that the cluster has already
// may stay as silent as it was, so that the workers of the last release go on running.
func (m Merge) CheckStatedFunctions() error { return CheckStatedFunctions(m.Functions) }
