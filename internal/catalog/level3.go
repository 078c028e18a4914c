package catalog

// findKeysOfLevel4 lists the keys that level 3 lacks.
func (c *Catalog) findKeysOfLevel4(file *table) {
	for _, key := range []string{"workflows", "schedules"} {
		if file.has(key) {
			c.noteKeyOf(4, key)
		}
	}
	file.each("services", func(name string, t *table) {
		for _, key := range []string{"rate", "throttled", "key_format", "in_doubt"} {
			if t.has(key) {
				c.noteKeyOf(4, t.field(key))
			}
		}
		for _, key := range accessKeys {
			if t.has(key) && c.Services[name].Driver != DriverSMTP {
				c.noteKeyOf(4, t.field(key))
			}
		}
	})
	file.each("records", func(name string, t *table) {
		for _, key := range []string{"held", "pinned", "sole_writer", "own_keys", "never_refuses"} {
			if t.has(key) && c.Records[name].Table != nil {
				c.noteKeyOf(4, t.field(key))
			}
		}
	})
	file.each("tools", func(name string, t *table) {
		if request := c.Tools[name].Request; request != nil && request.ErrorsRefuse {
			c.noteKeyOf(4, t.field("request.refused")+` = "error"`)
		}
		if t.has("isolation") {
			c.noteKeyOf(4, t.field("isolation"))
		}
		if t.has("repeat") && c.Tools[name].Service.Driver != DriverWorker { // an old gateway passes over that field of a declaration
			c.noteKeyOf(4, t.field("repeat"))
		}
	})
}
