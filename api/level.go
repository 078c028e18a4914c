package api

import "fmt"

// UnreadyFor names the nodes that have not said that they know a level. A replica that is down may come back with the old release.
func (s *Status) UnreadyFor(level uint32) (nodes []string) {
	check := func(group string, replicas []*Replica) {
		for _, r := range replicas {
			if r.State == Replica_UNREACHABLE || r.State == Replica_WRONG_CLUSTER {
				nodes = append(nodes, fmt.Sprintf("replica %d%s (which does not answer)", r.Id, group))
			} else if r.Level < level {
				nodes = append(nodes, fmt.Sprintf("replica %d%s", r.Id, group))
			}
		}
	}
	check("", s.Replicas)
	for _, home := range s.Homes {
		check(fmt.Sprint(" of home ", home.Number), home.Replicas)
	}
	for _, g := range s.Connected {
		if g.Level < level {
			nodes = append(nodes, "the gateway "+g.Name)
		}
	}
	return nodes
}

// NewestLevel returns the highest protocol level that any member knows.
func (s *Status) NewestLevel() (level uint32) {
	for _, r := range s.Replicas {
		level = max(level, r.Level)
	}
	for _, home := range s.Homes {
		for _, r := range home.Replicas {
			level = max(level, r.Level)
		}
	}
	for _, g := range s.Connected {
		level = max(level, g.Level)
	}
	return level
}
