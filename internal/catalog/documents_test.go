package catalog

import (
	"fmt"
	"strings"
	"testing"

	"sluice/api"
)

func TestMistakesInCollectionsOfDocuments(t *testing.T) {
	const orders = "[records.orders]\nindex = [\"by\"]\n"
	add := func(field string) string {
		return "[tools.add]\nrecords = \"orders\"\nkey = \"{key}\"\nop = \"add\"\namount = 1\nfield = \"" + field + "\"\n"
	}
	const postgres = "[runtime]\nrecords = \"postgres://db.invalid/shop\"\n"
	for text, want := range map[string]string{
		orders + add("n"):                     "",
		postgres + orders:                     "",
		orders + add("by"):                    "none of the indexed fields",
		orders + add("by.n"):                  "none of the indexed fields",
		orders + add("b?"):                    "must be a plain name",
		postgres + orders + add("n"):          "must be get, put or delete",
		"[records.orders]\nindex = [\"a.b\"]": "records.orders.index: must list",
		"[records.orders]\ntable = \"t\"":     "records.orders.table: unknown key",
		"[runtime]\nrecords = \"db\"":         "runtime.records: must be a postgres:// URL",
		"[runtime]\nrecords = \"mysql://db\"": "must be a postgres:// URL",
	} {
		if _, err := Parse("test", []byte(text)); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngot %v, want %q", text, err, want)
		}
	}
}

func TestACollectionsOwnToolsAreNotListedAndAnIndexChangesNoTerms(t *testing.T) {
	plain, err := Parse("test", []byte("[records.orders]"))
	if err != nil {
		t.Fatal(err)
	}
	indexed, _ := Parse("test", []byte("[records.orders]\nindex = [\"by\"]"))
	moved, _ := Parse("test", []byte("[runtime]\nrecords = \"postgres://db.invalid/shop\"\n[records.orders]"))
	if len(plain.List())+len(moved.List()) > 0 || plain.Offer("orders.find", nil) == nil || moved.Offer("orders.scan.", nil) != nil {
		t.Errorf("listed %v and %v", plain.List(), moved.List())
	}
	if terms := plain.Records["orders"].Terms; indexed.Records["orders"].Terms != terms || moved.Records["orders"].Terms == terms {
		t.Error("the terms must follow where the records are, and nothing else")
	}
}

func TestADeclarationOfACollectionTakesNothingAway(t *testing.T) {
	declare := func(approvalMs int64, index ...string) []*api.Declaration {
		collection := &api.CollectionDeclaration{Name: "orders", Index: index, ApprovalMs: approvalMs}
		return []*api.Declaration{{Kind: &api.Declaration_Collection{Collection: collection}}}
	}
	grown := MergeDeclarations(declare(60_000, "by"), declare(0, "state"), true)
	if again := MergeDeclarations(grown.Declarations, declare(0), true); !grown.Changed || again.Changed {
		t.Fatalf("a new index gives %v, and an old worker %v", grown, again)
	}
	shorter, longer := MergeDeclarations(grown.Declarations, declare(1000), true), MergeDeclarations(grown.Declarations, declare(90_000), true)
	if shorter.Changed || !longer.Changed {
		t.Fatalf("a shorter approval gives %v, and a longer one %v", shorter, longer)
	}
	for text, want := range map[string]string{
		"[records.orders]\napproval = '2s'":  "[by state] 2s",
		"":                                   "[by state] 1m0s",
		"[records.orders]\nindex = [\"n\"]":  "[by n state] 1m0s",
		"[records.orders]\napproval = false": "[by state] 0s",
	} {
		c, err := ParseWith("test", []byte(text), grown.Declarations)
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(c.Records["orders"].Index, c.Tools["orders.delete"].Approval); got != want {
			t.Errorf("with %q: got %s, want %s", text, got, want)
		}
	}
	if _, err := ParseWith("test", []byte("[records.orders]\nservice = \"db\""), grown.Declarations); !strings.Contains(err.Error(), "no worker may declare it") {
		t.Errorf("got %v", err)
	}
}

func TestAStatementMayTouchAnyCollectionUnlessItSaysOtherwise(t *testing.T) {
	const audit = "[runtime]\nrecords = 'postgres://db.invalid/shop'\n[tools.audit]\nservice = 'records'\nresources = []\nrequest.sql = 'INSERT INTO audit DEFAULT VALUES'\n"
	terms := map[uint64]bool{}
	for setting, want := range map[string]string{"": "*", "touches_records = true": "*", "touches_records = false": ""} {
		c, err := Parse("test", []byte(audit+setting))
		if err != nil {
			t.Fatal(err)
		}
		terms[c.Tools["audit"].Terms] = true
		if got := c.Tools["audit"].Collection(); got != want {
			t.Errorf("with %q the collection is %q", setting, got)
		}
	}
	if len(terms) != 1 {
		t.Error("the setting changes the tool's terms")
	}
}
