package auth

import (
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
	owner := c.Owner()
	if owner == "" && c.hasIDs() && c.others.owns(id) {
		return ":" + id // or the heir of the ids from before tokens could name another token's workflows
	}
	return owner + id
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

// Owners returns a test of whether a text is some token's Owner, or nil if there are no tokens.
func (t *Tokens) Owners() func(owner string) bool {
	if t == nil {
		return nil
	}
	return t.owners.has
}

// Registrar is given each token's Owner, by the start of its hash. It returns every owner that the cluster knows,
// or an error if the tokens must not be used.
type Registrar func(owners map[string]string) (known []string, err error)

// RegisterWith has r judge the present tokens, and from now on each file that has a new token or a new owner.
func (t *Tokens) RegisterWith(r Registrar) error {
	t.changing.Lock()
	defer t.changing.Unlock()
	t.registrar, t.registered = r, nil
	return t.register(*t.callers.Load())
}

// register asks nobody about a file that only takes tokens away, so that a revocation needs no leader.
func (t *Tokens) register(callers map[string]*Caller) error {
	const fingerprintLength = 16
	owners, isNews := map[string]string{}, t.registered == nil
	for hash, c := range callers {
		if c.hasIDs() {
			before, known := t.registered[hash[:fingerprintLength]]
			owners[hash[:fingerprintLength]] = c.Owner()
			isNews = isNews || !known || before != c.Owner()
		}
	}
	if t.registrar != nil && isNews {
		known, err := t.registrar(owners)
		if err != nil {
			return err
		}
		for _, owner := range known {
			t.owners.add(owner)
		}
		t.registered = owners
	}
	for _, owner := range owners {
		t.owners.add(owner)
	}
	return nil
}
