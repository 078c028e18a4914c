package catalog

import (
	"slices"
	"strings"

	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// A blind write's record is loaded after the commit. If the configuration itself could have that load refused, the write loads at its call. Otherwise:
//
//	a put names "2027/01", commits, and sends its mail     the load's path takes one segment, and the write is parked

// longestEscape is how many times longer a store's JSON may be than it was given, if it escapes all but ASCII.
const longestEscape = 3

// findDoubtfulLoads marks the tools that can name a record whose load cannot be sent, or is too long.
func (c *Catalog) findDoubtfulLoads() {
	tools := inOrder(c.Tools)
	for _, t := range tools {
		if !t.takesEveryWrite() || t.Records.Load == nil {
			continue
		}
		t.op.mayNotLoad = !t.Records.Load.takesEveryKey(t.op.key) || slices.ContainsFunc(tools, func(put *Tool) bool {
			return t.sharesRecords(put) && put.op.kind == wire.Op_PUT && longestEscape*put.maxArguments >= t.Service.MaxAnswer
		})
	}
}

// takesEveryKey reports whether a load can be made for all that a key can be. A header cannot carry a key that ends in a space.
func (r *Request) takesEveryKey(key *template.Text) bool {
	isRecord := func(hole template.Hole) bool { return hole.Name == "@record" }
	if slices.ContainsFunc(r.Headers, func(p Parameter) bool { return slices.ContainsFunc(p.Value.Holes(), isRecord) }) {
		return false
	}
	isSegment := !strings.Contains(key.Shape(), "/") && !slices.ContainsFunc(key.Holes(), template.Hole.Slashes)
	return isSegment || !slices.ContainsFunc(r.Path.Holes(), func(hole template.Hole) bool { return isRecord(hole) && !hole.Slashes() })
}
