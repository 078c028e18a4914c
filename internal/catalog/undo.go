package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"sluice/internal/catalog/template"
	"sluice/internal/transport/wire"
)

// Undo describes a reversible call's undo, so that the log can tell whether two calls have made the same thing: see package txn/traces.
type Undo struct {
	// Target is a digest of where the undo is sent, with the arguments in its URL's path.
	// It is 0 if the call is known to make something new whenever it is accepted.
	Target uint64
	// Rest is a digest of all the arguments that it names. Those do not include {@arguments}, which is any request's default body.
	Rest        uint64
	ResultPaths []string // that it takes from the call's result
	// Incidental has those that are not in its URL's path, if the path names something. They may be only a version, which an undo changes.
	Incidental []string
	IDRule     wire.PendingCall_IdRule // for the others
}

// DescribeUndo describes the undo of a reversible call. A function's undo is given the whole result.
func (c *Call) DescribeUndo() Undo {
	request := c.Tool.Undo
	undo := Undo{Rest: digest(append([]any{c.Tool.Name}, c.valuesOf(request.holes)...)...)}
	undo.ResultPaths = resultPaths(request.holes)
	// Each call has its own key, and each accepted entry moves a balance.
	isItsOwn := c.Op != nil || request.quotes("@key")
	switch {
	case isItsOwn:
	case request.quotes("@arguments") || len(c.valuesOf(request.holes)) > 0:
		undo.IDRule = wire.PendingCall_NAMED
	default:
		undo.IDRule = wire.PendingCall_SOLE_OR_NAMED
	}
	switch {
	case c.Tool.NeverReturnsUndone:
		return Undo{}
	case request.Hosted:
		undo.Target, undo.Rest, undo.ResultPaths = digest(c.Tool.Unversioned()), digest(c.Tool.Unversioned(), c.Resources), []string{"@this"}
	case isItsOwn && len(undo.ResultPaths) == 0:
	case request.Path != nil:
		undo.Target = digest(c.Tool.Service.Name, request.Path.Shape(), c.valuesOf(request.Path.Holes()))
		if inPath := resultPaths(request.Path.Holes()); len(inPath) > 0 || len(c.valuesOf(request.Path.Holes())) > 0 {
			undo.Incidental = slices.DeleteFunc(resultPaths(request.holes), func(path string) bool { return slices.Contains(inPath, path) })
			undo.IDRule = wire.PendingCall_ALL
		}
	default:
		undo.Target = digest(c.Tool.Name)
	}
	return undo
}

func (r *Request) quotes(name string) bool {
	return slices.ContainsFunc(r.holes, func(hole template.Hole) bool { return hole.Name == name })
}

func resultPaths(holes []template.Hole) (paths []string) {
	for _, hole := range holes {
		if hole.Name == "@result" {
			paths = append(paths, cmp.Or(strings.Join(hole.Parts()[1:], "."), "@this"))
		}
	}
	return paths
}

// valuesOf returns what the call's arguments put into some holes.
func (c *Call) valuesOf(holes []template.Hole) (values []any) {
	for _, hole := range holes {
		switch hole.Name {
		case "@key", "@undo_key", "@arguments", "@amount", "@result":
		case "@record":
			values = append(values, c.Resources)
		default:
			values = append(values, gjson.GetBytes(c.Arguments, strings.Join(hole.Parts(), ".")).Raw)
		}
	}
	return values
}

// MayShowTrace reports whether some tool's undo may leave a trace on one of these resources.
func (c *Catalog) MayShowTrace(resources []string) bool {
	for _, resource := range resources {
		root, _, _ := strings.Cut(resource, "/")
		for _, tool := range c.Tools {
			if tool.UndoLeavesTrace && (tool.namesUnder(root) || tool.Records != nil && tool.Records.Name == root) {
				return true
			}
		}
	}
	return false
}
