package cluster

import (
	"cmp"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// The log bounds how many submissions and attempts there are, and how large each can be, but no replica has the memory
// for the product. So it counts the bytes that they keep there: the keys of steps, reversible calls, claims, locks, and commands
// that wait. At the bound no new workflow starts. Those that have started go on, since only their end frees
// anything. But nobody can tell at its start how large a workflow will be, so at twice the bound they stop growing too (W9).

// defaultKeptMiB leaves room, in a replica of 2 GiB, for the owners' reserve and for the growth of what has started.
const defaultKeptMiB = 512

// kept is an index, which each part adds to as it loads its rows.
type kept struct {
	total  int
	owners wire.Shares
}

// CountKept adds bytes to what the owner of a workflow's id or name keeps, or takes them away.
// That includes the rows and indexes that a replica builds around the logged bytes. A claim takes fifty times its name.
func (s *State) CountKept(id string, bytes int) {
	s.kept.total += bytes
	if owner := wire.OwnerOf(id); owner != "" && bytes != 0 {
		s.kept.owners.Count(strings.Clone(owner), bytes)
	}
}

// Kept returns the bytes of all owners.
func (s *State) Kept() int { return s.kept.total }

// MayKeepMore reports whether the owner of an id or a name may start another workflow.
func (s *State) MayKeepMore(id string) bool { return s.hasRoom(id, s.Kept()) }

// MayGrow reports whether the workflows of an id's or a name's owner that have started may keep more.
func (s *State) MayGrow(id string) bool {
	return s.hasRoom(id, s.Kept()-s.maxKeptMiB()<<20)
}

func (s *State) hasRoom(id string, used int) bool {
	limit := s.maxKeptMiB() << 20
	return used < limit || s.kept.owners.HasRoomFor(wire.OwnerOf(id), used, limit)
}

// KeepsTooMuch is the refusal of a workflow that may not start, or grow.
func (s *State) KeepsTooMuch() *api.Error {
	return api.Errorf(api.Error_OVERLOADED, "open and paused workflows keep %d MiB in the replicas' memory, and max_kept_mib is %d: "+
		"try again later, answer or cancel those that wait for a person, or raise that setting", s.Kept()>>20, s.maxKeptMiB())
}

func (s *State) maxKeptMiB() int { return int(cmp.Or(s.Settings.MaxKeptMib, defaultKeptMiB)) }
