package auth

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Owner is what the cluster's ids for c's workflows start with. It is empty unless c is a worker or a signaller.
func (c *Caller) Owner() string {
	switch {
	case !c.hasIDs():
		return ""
	case c.StatedOwner == nil:
		return c.Name + ":"
	case *c.StatedOwner == "":
		return ""
	}
	return *c.StatedOwner + ":"
}

func (c *Caller) hasIDs() bool { return c.Role == Worker || c.Role == Signaller }

// Workflow returns the cluster's id for the workflow that c calls id.
func (c *Caller) Workflow(id string) string {
	if id == "" {
		return id // which is no id
	}
	if c.CheckID(id) != nil {
		return ":" + id // which is nobody's
	}
	return c.Owner() + id
}

// CheckID keeps the heir of the ids from before tokens from starting or signalling what is spelled like another token's workflow.
// To give that id another spelling would make it new if the heir had used it before that token was added.
func (c *Caller) CheckID(id string) error {
	if c.StatedOwner == nil || *c.StatedOwner != "" || !c.others.owns(id) {
		return nil
	}
	return fmt.Errorf(`token %s has owner = "", so its id %.300q may not start with another token's name and a colon`, c.Name, id)
}

// ownerSet is every owner that a gateway has heard of, in its file or from the cluster.
type ownerSet struct{ sync.Map }

func (s *ownerSet) add(owner string) { s.Store(owner, true) }

func (s *ownerSet) has(owner string) bool {
	_, found := s.Load(owner)
	return found
}

func (s *ownerSet) owns(id string) bool {
	name, _, hasColon := strings.Cut(id, ":")
	return hasColon && s.has(name+":")
}

// Owners returns a test of whether a text is the Owner of a worker's token, or nil if there are no tokens.
func (t *Tokens) Owners() func(owner string) bool {
	if t == nil {
		return nil
	}
	return func(owner string) bool {
		callers := slices.Collect(maps.Values(*t.callers.Load()))
		return slices.ContainsFunc(callers, func(c *Caller) bool { return c.Role == Worker && c.Owner() == owner })
	}
}

// Entry is what the cluster remembers of a token that has ids.
type Entry struct {
	Fingerprint string // the start of its hash
	Name, Owner string
}

// Registrar returns every owner that the cluster knows, or an error if the tokens must not be used.
type Registrar func(entries []Entry) (known []string, err error)

// RegisterWith has r judge the present tokens, and from now on each file that has a new entry.
func (t *Tokens) RegisterWith(r Registrar) error {
	t.changing.Lock()
	defer t.changing.Unlock()
	t.registrar, t.registered = r, nil
	return t.register(*t.callers.Load())
}

// register asks nobody about a file that only takes tokens away, so that a revocation needs no leader.
func (t *Tokens) register(callers map[string]*Caller) error {
	var entries []Entry
	present, isNews := map[Entry]bool{}, t.registered == nil
	for _, hash := range slices.Sorted(maps.Keys(callers)) {
		if c := callers[hash]; c.hasIDs() {
			entry := Entry{hash[:fingerprintLength], c.Name, c.Owner()}
			entries, present[entry] = append(entries, entry), true
			isNews = isNews || !t.registered[entry]
		}
	}
	if t.registrar != nil && isNews {
		known, err := t.registrar(entries)
		if err != nil {
			return err
		}
		for _, owner := range known {
			t.owners.add(owner)
		}
	}
	if t.registrar != nil { // so that a token which is put back is news
		t.registered = present
	}
	for _, entry := range entries {
		t.owners.add(entry.Owner)
	}
	return nil
}
