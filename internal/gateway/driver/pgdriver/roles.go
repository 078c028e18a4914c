package pgdriver

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"sluice/internal/transport/wire"
)

// A restored base backup looks like a restart, and its notes (superseded.go) look like originals. So the witness keeps
// which hosts were standbys when last seen, and no note exempts one of those. Otherwise:
//
//	A fails over, a base backup is taken, and A rejoins     the backup is restored while A is down, and commits are confirmed without A
//
// Such a restore starts a new term, so every gateway has heard the witness before it reads a restored note.

// role is how a host has stood to one run of a primary.
type role struct {
	standing
	server string
}

func (h *host) isStandbyOf(s server) bool { return h.role.Load() == role{following, s.started} }

func (h *host) leadsTo(s server) bool { return h.role.Load() == role{itself, s.started} }

// digest stands for a host in the log, since its name may be a secret. It is the same for every service of a database.
func (h *host) digest(s server) uint64 {
	return xxhash.Sum64String(s.timeline.GetSystem() + " " + h.row)
}

// knowsAsStandby goes by what this driver has seen during the server's run, and failing that by the witness.
func (e *logEnd) knowsAsStandby(h *host) bool {
	return h.isStandbyOf(e.server) || !h.leadsTo(e.server) && slices.Contains(e.standbys, h.digest(e.server))
}

func (p *primary) witnessedStandbys() []uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newest.GetStandbys()
}

// witnessedRestore identifies Sluice's latest restore, and grows with each. It is 0 if there has been none.
func (p *primary) witnessedRestore() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.newest.GetRestore()
}

// withRoles returns a server's timeline as the witness is told it.
func (p *primary) withRoles(s server) *wire.Timeline {
	told := wire.Copy(s.timeline)
	told.Standbys, told.Primaries, told.Restore = nil, nil, 0
	for _, h := range p.hosts {
		if h.isStandbyOf(s) {
			told.Standbys = append(told.Standbys, h.digest(s))
		} else if h.leadsTo(s) {
			told.Primaries = append(told.Primaries, h.digest(s))
		}
	}
	return told
}

// reportRoles tells the witness of a change that no commit may be there to notice.
func (p *primary) reportRoles(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*lookTimeout)
	defer cancel()
	return p.askWitness(ctx)
}
