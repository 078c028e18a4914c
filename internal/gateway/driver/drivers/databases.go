package drivers

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// OpenDatabases opens the drivers of the services that have lanes, by name.
func OpenDatabases(c *catalog.Catalog) (databases map[string]driver.Driver, closeAll func(), _ error) {
	opened := map[string]driver.Driver{}
	closeAll = func() {
		for _, d := range opened {
			d.(Driver).Close()
		}
	}
	for _, service := range c.Databases() {
		d, err := Open(service)
		if err != nil {
			closeAll()
			return nil, nil, err
		}
		opened[service.Name] = d
	}
	return opened, closeAll, nil
}

// unprepared is the writes that one database cannot prepare.
type unprepared struct{ tools, reasons []string }

// Hindrances names the writes that their databases cannot prepare, and says which of them cannot share a workflow.
// None is a mistake, since no workflow may need to. It says nothing of a database that it cannot ask, which Check reports.
func Hindrances(ctx context.Context, c *catalog.Catalog) (warnings []string) {
	databases, closeAll, err := OpenDatabases(c)
	if err != nil {
		return nil
	}
	defer closeAll()
	var earlier []unprepared
	for _, service := range c.Databases() {
		database := databases[service.Name].(driver.Joiner)
		warnings = append(warnings, unheldIn(ctx, c, service, database)...)
		own := unpreparedIn(ctx, c, service, database)
		if len(own.tools) == 0 {
			continue
		}
		warnings = append(warnings, fmt.Sprintf("services.%s: can share a workflow's writes only with databases that can prepare, because %s",
			service.Name, strings.Join(own.reasons, ", and ")))
		for _, other := range earlier {
			warnings = append(warnings, fmt.Sprintf(`%s cannot share a workflow with %s, since neither database can prepare them; `+
				`see "Several databases" in docs/services.md`, strings.Join(other.tools, ", "), strings.Join(own.tools, ", ")))
		}
		earlier = append(earlier, own)
	}
	return warnings
}

// unheldIn names the reads of rows that a database cannot keep locked, since it can prepare no lock holder.
func unheldIn(ctx context.Context, c *catalog.Catalog, service *catalog.Service, database driver.Joiner) []string {
	var reads []string
	var hindrance driver.Hindrance
	for _, name := range slices.Sorted(maps.Keys(c.Tools)) {
		tool := c.Tools[name]
		if tool.Service != service || !service.Joins || tool.Records == nil || tool.InLane() || !tool.ReadsWhatOthersWrite() {
			continue
		}
		if hindrance = database.Hindrance(ctx, time.Now().Add(service.Timeout), &driver.Step{Records: tool.Records}); !hindrance.Certain {
			return nil
		}
		reads = append(reads, "tools."+name)
	}
	if len(reads) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("a workflow that only reads a row with %s cannot write in another database, because %s", strings.Join(reads, ", "), hindrance.Reason)}
}

func unpreparedIn(ctx context.Context, c *catalog.Catalog, service *catalog.Service, database driver.Joiner) (found unprepared) {
	deadline := time.Now().Add(service.Timeout)
	for _, name := range slices.Sorted(maps.Keys(c.Tools)) {
		tool := c.Tools[name]
		if tool.Service != service || !service.Joins || !tool.InLane() {
			continue
		}
		write := &driver.Step{Records: tool.Records}
		if tool.Records == nil {
			write.Call = &driver.Call{Tool: tool}
		}
		if hindrance := database.Hindrance(ctx, deadline, write); hindrance.Certain {
			found.tools, found.reasons = append(found.tools, "tools."+name), append(found.reasons, hindrance.Reason)
		}
	}
	found.reasons = slices.Compact(found.reasons)
	return found
}
