package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/api"
	"sluice/internal/catalog"
)

func TestAnOwnerHasItsShareOfEachBoundOnDeclarations(t *testing.T) {
	function := func(description, schema string) func(int) *api.Declaration {
		return func(i int) *api.Declaration {
			tool := &api.ToolDeclaration{Name: fmt.Sprint("f", i), Description: description, SchemaJson: schema}
			return &api.Declaration{Kind: &api.Declaration_Tool{Tool: tool}}
		}
	}
	for bound, declaration := range map[string]func(int) *api.Declaration{
		"bytes": function(strings.Repeat("x", 10_000), ""), "functions": function("", ""),
		"schemas": function("", `{"pattern":"(abcdefgh){1000}"}`),
		"collections": func(i int) *api.Declaration {
			return &api.Declaration{Kind: &api.Declaration_Collection{Collection: &api.CollectionDeclaration{Name: fmt.Sprint("c", i)}}}
		},
	} {
		cluster := &catalog.Catalog{}
		fill := func(owner string) (added int) {
			for n := 1 << 13; n > 0; n /= 2 {
				next := slices.Clone(cluster.Declarations)
				for range n {
					next = append(next, declaration(10_000+len(next)))
				}
				if owners := ownersAfter(cluster, next, owner); checkRoom(next, owners, owner) == nil {
					cluster.Declarations, cluster.DeclaredBy, added = next, owners, added+n
				}
			}
			return added
		}
		hog := fill("hog:")
		if err := CheckDeclarations(cluster.Declarations); err != nil || CheckDeclarations(append(cluster.Declarations[:hog:hog], declaration(99_999))) == nil {
			t.Errorf("%s: one owner alone has %d declarations, which is not the bound: %v", bound, hog, err)
		}
		if nobody, other, more := fill(""), fill("billing:"), fill("hog:"); nobody != 0 || other != hog/16 || other == 0 || more != 0 {
			t.Errorf("%s: after one owner's %d there was room for %d with no token, %d of another and %d more of the first", bound, hog, nobody, other, more)
		}
		if err := checkRoom(cluster.Declarations, cluster.DeclaredBy, "hog:"); err != nil {
			t.Errorf("%s: once the reserve is in use, the first owner cannot replace a declaration: %v", bound, err)
		}
	}
}
