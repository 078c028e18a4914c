package main

import (
	"fmt"
	"regexp"
	"strings"

	"sluice/internal/catalog"
)

// mendable matches a mistake that ends with the SQL which mends it.
var mendable = regexp.MustCompile(`^((services|records|tools)\.([^:]+): .*?); run:? ((?:ALTER|CREATE|DO|DROP) .*?);?$`)

// describeMistakes lists what the drivers have found, and then the SQL that they ask for, as a script that can be pasted.
func describeMistakes(file string, c *catalog.Catalog, mistakes []string) string {
	var lines, script []string
	for _, mistake := range mistakes {
		if parts := mendable.FindStringSubmatch(mistake); parts != nil {
			section, name, sql := parts[2], parts[3], parts[4]
			service := c.Services[name]
			switch section {
			case "tools":
				service = c.Tools[name].Service
			case "records":
				service = c.Records[name].Service
			}
			script = append(script, fmt.Sprintf("\n-- %s.%s, in the database of service %s\n%s;", section, name, service.Name, sql))
			mistake = parts[1] + "; run its SQL below"
		}
		lines = append(lines, file+": "+mistake)
	}
	return strings.Join(append(lines, script...), "\n")
}
