package catalog

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
)

// Use is a request, and the tool that makes it.
type Use struct {
	*Request
	Tool *Tool
}

// Requests yields the requests and undos of a service's tools, each with its field in the file.
func (c *Catalog) Requests(service *Service) iter.Seq2[string, Use] {
	return func(yield func(string, Use) bool) {
		for _, tool := range inOrder(c.Tools) {
			if tool.Service != service || tool.Request == nil || tool.Unlisted {
				continue
			}
			if !yield("tools."+tool.Name+".request", Use{tool.Request, tool}) ||
				tool.Undo != nil && !yield("tools."+tool.Name+".undo", Use{tool.Undo, tool}) {
				return
			}
		}
	}
}

// Warnings lists what follows from the file's own statements, and its author may not expect.
// Whatever could give a wrong result while all those statements are true is a mistake instead: see CheckStated.
func (c *Catalog) Warnings() (warnings []string) {
	tools := slices.DeleteFunc(inOrder(c.Tools), func(tool *Tool) bool { return tool.Unlisted })
	for _, tool := range tools {
		warn := func(format string, args ...any) {
			warnings = append(warnings, "tools."+tool.Name+": "+fmt.Sprintf(format, args...))
		}
		if len(tool.serializedWith) > 0 {
			warn("commutes_with has no effect for %s, so the calls take turns: a reversible tool also needs undo_commutes and answer_commutes",
				strings.Join(tool.serializedWith, ", "))
		}
		if tool.Tier == Reversible && len(tool.CommutesWith) > 0 {
			warn("Sluice cannot check that its calls, undos and answers commute; if they do not, an aborted workflow can change a committed one")
		}
		if tool.op != nil && tool.op.isCredit() && !tool.Records.SoleWriter && tool.Records.undoRefusal != neverRefuses {
			warn("another program can spend this credit before its workflow commits, and nothing can then take it back")
		}
		if tool.HasFee() && tool.op.min == nil {
			warn("if its undo keeps the fee, an account that cannot pay that fee has the undo refused and parked")
		}
		if tool.Records != nil && tool.Records.Account && tool.Tier == Read {
			warn("another program can take money out between this read and the commit; to be sure of the money, debit it")
		}
		if tool.Tier == Reversible && tool.Dedupe == DedupeNone {
			warn(`it is reversible with dedupe = "none", so each unanswered call or undo needs an operator`)
		}
		if tool.Hold != nil && tool.Hold.parksUndoOnceGone() {
			warn(`its hold expires, but undo.done has no sign for "already gone", so such an answer would be parked`)
		}
		if tool.trustsAnySuccess() {
			warn(noSignOfDone)
		}
	}
	warnings = append(warnings, stallWarnings(tools)...)
	for _, records := range inOrder(c.Records) {
		if records.Store != nil && records.Store.Done == nil {
			warnings = append(warnings, "records."+records.Name+": "+noSignOfDone)
		}
	}
	return warnings
}

// stallWarnings names each ordering key that all calls of some held tools share, whatever their arguments, as in an
// imported draft. The first such call that its service turns down is parked, and all that follow wait behind it.
func stallWarnings(tools []*Tool) (warnings []string) {
	byKey := map[string][]*Tool{}
	for _, tool := range tools {
		if tool.Held() && tool.Decider() == "" && tool.Hold == nil && !tool.neverRefused() && !tool.Retired &&
			tool.order != nil && len(tool.order.Holes()) == 0 {
			byKey[tool.order.Shape()] = append(byKey[tool.order.Shape()], tool)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		first, others := byKey[key][0], ""
		if n := len(byKey[key]) - 1; n > 0 {
			others = fmt.Sprintf(", like %d more", n)
		}
		warnings = append(warnings, fmt.Sprintf(`tools.%s: it has order = %q%s, so the first business error, such as "no such order", `+
			`is parked and stalls every later call and every read of their resources until an operator settles it; `+
			`put an argument in order and resources, or give the tool a hold, or decides = true`, first.Name, key, others))
	}
	return warnings
}

const noSignOfDone = `it declares no sign of "done", so any 2xx counts, even one whose body says "ok": false`

func (t *Tool) trustsAnySuccess() bool {
	return t.Service.Driver == DriverHTTP && t.Request != nil &&
		(t.Request.Done == nil || t.Undo != nil && t.Undo.Done == nil)
}
