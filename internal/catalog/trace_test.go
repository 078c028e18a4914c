package catalog

import (
	"strings"
	"testing"

	"sluice/api"
)

func TestEveryReversibleToolAndEntryMustSayWhetherItsUndoLeavesATrace(t *testing.T) {
	for _, text := range []string{holdTool + "resources = []\n", creditTool + "sole_writer = true\n"} {
		c := parseStated(t, keyedService, strings.Replace(text, "undo_leaves_trace = false", "", 1))
		if err := c.CheckStated("test"); err == nil || !strings.Contains(err.Error(), "undo_leaves_trace") {
			t.Errorf("%s\ngets %v", text, err)
		}
		if !inOrder(c.Tools)[0].UndoLeavesTrace {
			t.Errorf("%s\nmust count as leaving a trace", text)
		}
	}
}

func TestAFileMaySayThatAnUndoLeavesNoTraceWhileCallsStand(t *testing.T) {
	with := func(line string) *Catalog {
		return parseStated(t, keyedService, strings.Replace(holdTool, "undo_leaves_trace = false", line, 1))
	}
	silent, no, yes := with(""), with("undo_leaves_trace = false"), with("undo_leaves_trace = true")
	for i, c := range []struct {
		before, after *Catalog
		sameTerms     bool
	}{{silent, no, true}, {yes, no, true}, {no, yes, false}, {silent, yes, false}} {
		routes := c.after.routes()
		c.after.MarkRestated(routes, c.before)
		if same := routes[0].Restated || routes[0].Terms == c.before.routes()[0].Terms; same != c.sameTerms {
			t.Errorf("change %d keeps the terms: %t", i, same)
		}
	}
}

func TestAWorkersWordOnTracesIsTakenAndIsNoNewContract(t *testing.T) {
	declare := func(trace *bool) []*api.Declaration {
		return []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "f", Tier: "reversible", UndoLeavesTrace: trace}}}}
	}
	parse := func(declarations []*api.Declaration) *Tool {
		c, err := ParseWith("test", nil, declarations)
		if err != nil {
			t.Fatal(err)
		}
		return c.Tools["f"]
	}
	for i, c := range []struct {
		stored, own   *bool
		starts, trace bool
	}{
		{nil, nil, true, true}, {nil, new(false), false, false}, {nil, new(true), true, true}, {new(false), nil, true, false},
		{new(false), new(true), true, true}, {new(true), new(false), false, true},
	} {
		m := MergeDeclarations(declare(c.stored), declare(c.own), c.starts)
		if tool := parse(m.Declarations); len(m.Differences) > 0 || tool.UndoLeavesTrace != c.trace || tool.Terms != parse(declare(c.stored)).Terms {
			t.Errorf("case %d: the differences are %q, and it leaves a trace: %t", i, m.Differences, tool.UndoLeavesTrace)
		}
	}
}
