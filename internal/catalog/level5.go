package catalog

import "slices"

// serviceKeysOfLevel6 are the keys of a service that level 5 lacks.
var serviceKeysOfLevel6 = []string{"trust_network", "migrations_drain", "release_after"}

// findKeysOfLevel6 lists the keys that level 5 lacks.
func (c *Catalog) findKeysOfLevel6(file *table) {
	for _, section := range []string{"records", "tools"} {
		file.each(section, func(_ string, t *table) {
			if t.has("own_rows") {
				c.noteKeyOf(6, t.field("own_rows"))
			}
		})
	}
	file.each("services", func(name string, t *table) {
		if o := c.Services[name].HTTP.Access.OAuth; o != nil && t.table("oauth").has("raw_basic") {
			c.noteKeyOf(6, t.field("oauth.raw_basic"))
		}
		for _, key := range serviceKeysOfLevel6 {
			if t.has(key) {
				c.noteKeyOf(6, t.field(key))
			}
		}
	})
	file.each("tools", func(name string, t *table) {
		if tool := c.Tools[name]; tool.Decides && tool.Hold != nil {
			c.noteKeyOf(6, t.field("decides"))
		}
		for _, key := range []string{"approval_above", "draws"} {
			if t.has(key) {
				c.noteKeyOf(6, t.field(key))
			}
		}
	})
	file.each("records", func(_ string, t *table) {
		for _, key := range []string{"chains", "scale"} {
			if t.has(key) {
				c.noteKeyOf(6, t.field(key))
			}
		}
	})
}

// CheckStatedAt is CheckStated for a cluster at a level. At level 5 it asks for nothing that only a key of level 6 could say.
func (c *Catalog) CheckStatedAt(name string, level uint32) error {
	if level >= 6 {
		return c.CheckStated(name)
	}
	return reportUnstated(name, c.unstated())
}

// CheckStatedAfter is CheckStatedAt for a file that replaces a stored one. At level 5 it may lack what that lacks. Otherwise:
//
//	two services must be merged, and one is always busy     the file that retires its tools is refused, since it still has both
func (c *Catalog) CheckStatedAfter(stored *Catalog, name string, level uint32) error {
	if level >= 6 {
		return c.CheckStated(name)
	}
	lacked := stored.unstated()
	return reportUnstated(name, slices.DeleteFunc(c.unstated(), func(line string) bool { return slices.Contains(lacked, line) }))
}

// CheckStatedFunctions is all that level 5 asks of a worker. A function that the cluster has already may stay as silent as it was,
// so that the workers of the last release run until the upgrade is finished.
func (m Merge) CheckStatedFunctions() error { return CheckStatedFunctions(m.Functions) }
