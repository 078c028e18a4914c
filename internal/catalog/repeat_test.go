package catalog

import (
	"testing"

	"sluice/api"
)

func TestAToolIsListedAsRepeatableIfItSaysSoOrOverwrites(t *testing.T) {
	plain := parseStated(t, keyedService, heldTool).Tools["t"]
	stated := parseStated(t, keyedService, heldTool+"repeat = true").Tools["t"]
	put := parseStated(t, plainService, storeTool+"store.path = '/'").Tools["t"]
	add := parseStated(t, keyedService, creditTool).Tools["t"]
	for tool, want := range map[*Tool]bool{plain: false, stated: true, put: true, add: false} {
		if tool.Describe().Repeat != want {
			t.Errorf("got %v, want repeat to be %v", tool.Describe(), want)
		}
	}
	if plain.Terms != stated.Terms {
		t.Error("it could not be declared while effects are owed")
	}
}

func TestAWorkerMayDeclareARepeatWithoutANewContract(t *testing.T) {
	declare := func(repeat bool) []*api.Declaration {
		return []*api.Declaration{{Kind: &api.Declaration_Tool{Tool: &api.ToolDeclaration{Name: "f", Tier: "irreversible", Repeat: repeat}}}}
	}
	merge := MergeDeclarations(declare(false), declare(true), true)
	c, err := ParseWith("f", nil, merge.Declarations)
	if err != nil || merge.Differences != nil || !c.Tools["f"].Describe().Repeat {
		t.Errorf("got %+v, %v", merge, err)
	}
}
