package drivers_test

import (
	"cmp"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"sluice/internal/catalog"
)

// weaklyStated adds to a configuration the statements that a cluster asks for, each in the form that promises nothing.
// The services here are made to refuse and to lose requests, and each test has one workflow at a time.
func weaklyStated(t *testing.T, config string) string {
	c, err := catalog.Parse("config", []byte(config))
	must(t, err)
	var file map[string]map[string]any
	must(t, toml.Unmarshal([]byte(config), &file))
	for name, values := range file["tools"] {
		tool, table := c.Tools[name], values.(map[string]any)
		service, _ := file["services"][tool.Service.Name].(map[string]any)
		if table["resources"] == nil && tool.Records == nil {
			table["resources"] = []string{}
		}
		if tool.Tier == catalog.Read || tool.InLane() || service == nil {
			continue
		}
		service["key_lifetime"] = cmp.Or(service["key_lifetime"], any("24h")) // they forget no key
		if tool.Records != nil {
			if tool.Refusable() {
				service["may_refuse"] = true
			}
			continue
		}
		if tool.Service.Driver != catalog.DriverPostgres {
			service["dedupe"] = cmp.Or(service["dedupe"], any("none"))
		}
		if tool.Held() && table["schema"] == nil {
			table["schema"] = map[string]any{"additionalProperties": true}
		}
		if tool.Held() && !tool.Decides && tool.Hold == nil && table["never_refuses"] == nil {
			table["may_refuse"] = true
		}
	}
	text, err := toml.Marshal(file)
	must(t, err)
	return string(text)
}
