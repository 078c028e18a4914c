//go:build integration

package node_test

import (
	"net/http"
	"testing"
)

func TestTheConsoleSaysWhyAnEffectIsLate(t *testing.T) {
	t.Parallel()
	c := start(t)
	b := c.browse()
	c.shop.fail("/note", http.StatusTooManyRequests)
	for _, id := range []string{"u", "v", "w"} {
		c.once(id, "note", "{'key':'"+id+"'}")
	}
	b.sees("#outbox", "ago: service shop answered 429")
	b.enter("#find input", "w")
	b.sees("#details", "note to shop", "Service shop: Paused by its quota", "answered 429")
}
