package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
	"sluice/internal/txn/search"
)

// A workflow may search the stock of a database by its keys. It calls findStock, for which its gateway sends scanStock.
const findStock, scanStock = "stock.find", "stock.scan."

var stockSearchTools = []*tool{
	{findStock, "store", "stock", reads, true, func(s *state, c *call) (string, bool) { return c.stockSearch().list(s), true }, nil},
	{scanStock, "store", "stock", reads, true, func(s *state, c *call) (string, bool) { return `{"rows":` + c.keyRange.list(s) + "}", true }, nil},
}

func (p *plan) drawDatabaseSearches(uint64) {
	if p.Deciding.Searched = p.Deciding.InLane(); p.Deciding.Searched {
		p.Tools = append(p.Tools, slices.Repeat([]string{findStock, findStock, "put", "delete"}, 1+len(p.Tools)/12)...)
	}
}

// configureSearches lends the stock the tools that a collection of documents in PostgreSQL comes with.
func (p decidingPlan) configureSearches(c *catalog.Catalog) {
	if !p.Searched {
		return
	}
	documents, err := catalog.Parse("documents.toml", []byte("runtime.records = \"postgres://store.invalid/store\"\n[records.stock]"))
	must(err)
	stock := documents.Records["stock"]
	stock.Service, stock.Documents = c.Services["store"], false
	for _, name := range []string{findStock, scanStock} {
		c.Tools[name] = documents.Tools[name]
		c.Tools[name].Service = stock.Service
	}
}

// keyRange is what either tool is asked for.
type keyRange struct {
	Prefix string `json:"prefix,omitempty"`
	After  string `json:"after,omitempty"`
	Limit  int    `json:"limit,omitempty"`
}

func (c *call) stockSearch() keyRange {
	s := c.noteSearch()
	return keyRange{s.Prefix, s.After, s.Limit}
}

// path returns the lowest that is above the whole range.
func (r keyRange) path() string {
	if r.Prefix == "" {
		return paths[len(paths)-1]
	}
	return strings.TrimSuffix(r.Prefix, "/")
}

func (r keyRange) find(s *state) (found []int) {
	for leaf, row := range s.stock {
		if row.present && strings.HasPrefix(paths[leaf], r.Prefix) && paths[leaf] > r.After && len(found) < r.Limit {
			found = append(found, leaf)
		}
	}
	return found
}

func (r keyRange) list(s *state) string {
	var rows []string
	for _, leaf := range r.find(s) {
		rows = append(rows, fmt.Sprintf(`{"key":%q,"value":%s}`, paths[leaf], s.stock[leaf]))
	}
	return "[" + strings.Join(rows, ",") + "]"
}

// judgeInPlace is the verdict on a search that follows its run's own writes.
func (w *world) judgeInPlace(s *state, c *call, step driver.Step) wire.Verdict_Kind {
	w.count("database: made a search among its run's writes")
	var found search.Digest
	for _, leaf := range c.keyRange.find(s) {
		found.Add(paths[leaf], []byte(s.stock[leaf].String()))
	}
	if !bytes.Equal(found.Sum(), step.Result.Value) {
		return wire.Verdict_REFUSED
	}
	return wire.Verdict_ACCEPTED
}
