package wire

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// ToolRoute is the Route.name of a tool.
func ToolRoute(tool string) string { return "tools." + tool }

// RecordsRoute is the Route.name of a collection.
func RecordsRoute(collection string) string { return "records." + collection }

// PayloadRoute names the route of an encoded Payload. One that cannot be read names no route that exists.
func PayloadRoute(encoded []byte) string {
	var payload Payload
	_ = payload.UnmarshalVT(encoded)
	return ToolRoute(payload.Tool)
}

// Route names the collection or the tool of a step.
func (s *Step) Route() string {
	if s.Op == nil {
		return PayloadRoute(s.Payload)
	}
	collection, _, _ := strings.Cut(s.Resource, "/")
	return RecordsRoute(collection)
}

// Route names the route through which an effect is owed. All the writes of one effect are to one record.
// An intent for a store goes by its first step.
func (e *Effect) Route() string {
	var resource string
	var steps Steps
	switch {
	case len(e.Writes) > 0:
		resource = e.Writes[0].Resource
	case e.Record != "":
		resource = e.Record
	case steps.UnmarshalVT(e.Steps) == nil && len(steps.Steps) > 0:
		return steps.Steps[0].Route()
	default:
		return PayloadRoute(e.Payload)
	}
	collection, _, _ := strings.Cut(resource, "/")
	return RecordsRoute(collection)
}

// Routes is Route, with the collections of all the other steps of an intent for a store.
func (e *Effect) Routes() []string {
	routes := []string{e.Route()}
	var steps Steps
	if steps.UnmarshalVT(e.Steps) != nil {
		return routes
	}
	for _, step := range steps.Steps {
		collection, _, _ := strings.Cut(step.Resource, "/")
		if route := RecordsRoute(collection); !slices.Contains(routes, route) {
			routes = append(routes, route)
		}
	}
	return routes
}

// RouteName is Route for a committed effect, in two parts and without an allocation.
// The name shares the effect's memory.
func (e *Effect) RouteName() (name string, records bool) {
	if len(e.Writes) > 0 {
		collection, _, _ := strings.Cut(e.Writes[0].Resource, "/")
		return collection, true
	}
	if e.Record != "" {
		collection, _, _ := strings.Cut(e.Record, "/")
		return collection, true
	}
	number, kind, n := protowire.ConsumeTag(e.Payload)
	if n < 0 || number != 1 || kind != protowire.BytesType { // Payload.tool is encoded first
		return "", false
	}
	tool, _ := protowire.ConsumeBytes(e.Payload[n:])
	return unsafe.String(unsafe.SliceData(tool), len(tool)), false
}

// TextDigest is the Revision.sha256 of a configuration's text.
func TextDigest(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

const hostedPrefix = "hosted:"

// HostedService names the service of a function that workers run. No service in a file can have such a name.
func HostedService(function string) string { return hostedPrefix + function }

// IsHosted reports whether a service is a function that workers run.
func IsHosted(service string) bool { return strings.HasPrefix(service, hostedPrefix) }

// IsFor reports whether a report can be about an effect that was made under a leadership. A log that has been
// restored gives the same ids to other effects, and a worker may still have a result from before.
func (r *Report) IsFor(leadership uint64) bool {
	return r.Leadership == nil || *r.Leadership == leadership
}

// LoweredLifetimeMs returns the longest lifetime of a route that has been lowered since a version, or 0.
func LoweredLifetimeMs(lowered []*LoweredLifetime, route string, version uint64) (ms int64) {
	for _, l := range lowered {
		if l.Route == route && version < l.LoweredIn {
			ms = max(ms, l.Ms)
		}
	}
	return ms
}
