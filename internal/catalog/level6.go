package catalog

// findKeysOfLevel7 lists the keys that level 6 lacks.
func (c *Catalog) findKeysOfLevel7(file *table) {
	for _, added := range []struct{ section, key string }{
		{"tools", "draws"},
		{"records", "scale"},
	} {
		file.each(added.section, func(_ string, t *table) {
			if t.has(added.key) {
				c.noteKeyOf(7, t.field(added.key))
			}
		})
	}
}
