package txn

import (
	"os"
	"slices"
	"strings"

	"sluice/internal/frontier"
	"sluice/internal/wire"
)

var variant = os.Getenv("V")

func on(s string) bool { return strings.Contains(variant, s) }

func (t *try) meansToLook(resource string) bool {
	if on("F") {
		return t.Contested != "" && frontier.Overlap(t.Contested, resource)
	}
	f := func(c *wire.Claim) bool {
		return frontier.Mode(c.Mode) == frontier.Look && frontier.Overlap(c.Resource, resource)
	}
	return slices.ContainsFunc(t.Scope, f) || !on("s") && slices.ContainsFunc(t.Claims, f)
}

func (t *try) upgraded(seal *wire.Seal) string {
	for _, l := range seal.GetLooks() {
		for _, r := range l.Resources {
			for _, a := range seal.Records {
				if a.Account && frontier.Overlap(r, a.Base.Resource) {
					return a.Base.Resource
				}
			}
		}
	}
	return ""
}

func (m *Machine) queues(t *try, resource string) *obstacle {
	if !on("Q") || len(t.Postings) > 0 || !(t.meansToLook(resource) || on("q")) {
		return nil
	}
	return m.blocker(t, resource, frontier.Post)
}

func (m *Machine) mustQueue(id *wire.Try, look *wire.Look) bool {
	if !on("Q") || look.Since != 0 || id == nil {
		return false
	}
	t := m.lookUp(id)
	if t == nil {
		return m.outcome(id.Workflow).GetSetback() != nil || on("q") && slices.ContainsFunc(look.Resources, func(r string) bool { return m.blocker(&try{}, r, frontier.Post) != nil })
	}
	return slices.ContainsFunc(look.Resources, func(r string) bool { return m.queues(t, r) != nil })
}
