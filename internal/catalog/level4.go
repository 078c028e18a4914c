package catalog

// serviceKeysOfLevel5 are the keys of a service that level 4 lacks.
var serviceKeysOfLevel5 = []string{"accept_lost_commits", "cache_buster"}

// findKeysOfLevel5 lists the keys that level 4 lacks.
func (c *Catalog) findKeysOfLevel5(file *table) {
	if c.Runtime.IDMemory != 0 {
		c.noteKeyOf(5, "runtime.id_memory")
	}
	file.each("tools", func(_ string, t *table) {
		if t.has("never_returns_undone") {
			c.noteKeyOf(5, t.field("never_returns_undone"))
		}
	})
	file.each("services", func(_ string, t *table) {
		for _, key := range serviceKeysOfLevel5 {
			if t.has(key) {
				c.noteKeyOf(5, t.field(key))
			}
		}
	})
}
