// The test logs 35 MB in each case, which takes minutes under the race detector.
//go:build integration && !race

package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"sluice/internal/gateway/driver/pgdriver/pgtest"
	"sluice/internal/tools/admin"
	"sluice/internal/txn/losses"
)

// namedBy returns what `sluice lost` prints for an effect, and checks that pages of two have the same.
func (c *cluster) namedBy(effect uint64) []string {
	var out strings.Builder
	must(c.t, admin.New(c.connect(c.gateways[1]), &out, false).Lost(c.t.Context(), effect))
	named := strings.Split(strings.TrimSpace(out.String()), "\n")
	named = named[:len(named)-1]
	var paged []string
	for cursor, more := "", true; more; more = cursor != "" {
		page := c.curl("ListHistory", fmt.Sprintf("{'lost_effect':%d,'limit':2,'cursor':'%s'}", effect, cursor))
		page.has("code", "", "finished.2.workflow", "")
		for _, workflow := range page.Get("finished.#.workflow").Array() {
			paged = append(paged, workflow.Str)
		}
		cursor = page.Get("cursor").Str
	}
	if !slices.Equal(slices.Sorted(slices.Values(paged)), slices.Sorted(slices.Values(named))) {
		c.t.Errorf("the pages have %v, and the command %v", paged, named)
	}
	return named
}

// allNamed waits for a loss, and returns its workflows, and the effects that stand for those beyond the tail.
func (c *cluster) allNamed() (named []string, older []uint64) {
	c.await("the loss is named", func() bool { return c.curl("ListParked", "{'limit':1}").Get("parked.0.lost").Bool() })

	for after := uint64(0); ; {
		page := c.curl("ListParked", fmt.Sprintf("{'limit':20,'after':%d}", after)).Get("parked").Array()
		if len(page) == 0 {
			break
		}
		for _, p := range page {
			if after = p.Get("effect").Uint(); p.Get("workflow").Str != "" {
				named = append(named, p.Get("workflow").Str)
				continue
			}
			listed := c.namedBy(after)
			if files := slices.DeleteFunc(slices.Clone(listed), func(id string) bool { return id[1] != '0' }); !slices.IsSorted(files) {
				c.t.Errorf("%v are out of order", files)
			}
			named, older = append(named, listed...), append(older, after)
		}
	}
	return named, older
}

func TestEveryLostCommitIsNamed(t *testing.T) {
	t.Parallel()
	const large = "[tools.west_file]\nservice = 'west'\nresources = ['files']\nrequest = { sql = 'INSERT INTO notes VALUES (left($1, 1))', params = ['{text}'] }\n"
	for name, test := range map[string]struct {
		runtime     []string
		homes       uint32
		firstByHand int
	}{
		"by tombstones":               {nil, 0, 0},
		"in homes, with no tombstone": {[]string{"outcome_memory = '1h'", "id_memory = '1h'"}, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, databases := prepare(t, test.runtime...), map[string]*pgtest.Database{"east": pgtest.Start(t), "west": pgtest.Start(t)}
			for name, db := range databases {
				db.Run(t, lossySchema)
				c.text += strings.NewReplacer("DB", name, "URL", db.URL).Replace(lossyConfig)
			}
			c.text += large
			c.configure()
			c.startWithHomes(test.homes)
			const add = "{'key':'a','n':1}"
			c.commitAll("dumped", "west_add", add, "west_hold", "{'key':'x'}")
			dump := databases["west"].Dump(t)
			c.commitAll("only east", "east_add", add)
			c.commitAll("joint", "east_add", add, "west_add", add)
			c.commitAll("reads west", "east_add", add, "west_get", "{'key':'a'}")
			c.commitAll("holds", "west_hold", "{'key':'y'}")
			want, arguments := []string{"joint", "holds"}, "{'text':'"+strings.Repeat("x", 60<<10)+"'}"
			for i := range losses.TailBytes/len(arguments) + 20 {
				want = append(want, fmt.Sprintf("w%04d", i))
				c.commitAll(want[len(want)-1], "west_file", arguments)
			}
			databases["west"].Restore(t, dump)
			named, older := c.allNamed()
			// A coordinator's lane counts a commit that has only read its database.
			named = slices.DeleteFunc(named, func(id string) bool { return id == "reads west" && len(older) == 2 })
			if slices.Sort(want); !slices.Equal(slices.Sorted(slices.Values(named)), want) {
				t.Fatalf("%d are named by the effects %v, want %d: %v", len(named), older, len(want), named[:min(40, len(named))])
			}
			c.wantNoCommit("west_add", add)

			// The writes of every other such effect are made by hand.
			for i, effect := range older {
				if i%2 == test.firstByHand {
					c.curl("Resolve", fmt.Sprintf("{'action':'DONE','round':1,'effect':%d}", effect)).has("code", "")
				}
			}
			// The operator's word ends the rest too, and the database is not asked for them again.
			c.replayFrom("west", "none").has("stopped", "", "kept", "0")
			c.awaitCommit("west_add", add)

			// Both are lost with their records.
			databases["west"].Restore(t, dump)
			named, _ = c.allNamed()
			if slices.Sort(named); len(slices.Compact(slices.Clone(named))) < len(named) {
				t.Errorf("the second restore has named some twice, which would be made twice: %v", named[:min(40, len(named))])
			}
			if unnamed := slices.DeleteFunc(want, func(id string) bool { return slices.Contains(named, id) }); len(unnamed) > 0 {
				t.Errorf("the second restore has not named %v", unnamed)
			}
		})
	}
}
