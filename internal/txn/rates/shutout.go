package rates

import (
	"slices"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// A key's lifetime runs from its first request, even if that is turned away: a proxy may have sent it twice. So a **shutout**,
// in which a service answers one kind of request only with 401 or 429, must not be probed with every effect. Otherwise:
//
//	an API key is revoked on Friday, and mended on Monday     all of Saturday's effects are parked in doubt, and none was made
//
// The effects that have left already are resent as ever, and any answer ends the shutout. The others wait, unsent, and the
// service gets no new commits meanwhile.
//
// But those that have left may all be bad by themselves, as mails to one full mailbox are. So one more effect is sent whenever the
// shutout has doubled in length. Commits are taken again just then, and a new effect has a head start on those that wait.

const (
	maxShutouts = 64 // of one service
	// An effect that must wait asks again after an eighth of the shutout so far, within these bounds.
	minRecheckUs, maxRecheckUs = secondUs, 60 * secondUs
	// forgetShutoutUs is how long a probe's turn may go unused.
	forgetShutoutUs = 3600 * secondUs
)

func (t *Table) hearShutout(service string, news *wire.ShutoutNews, nowUs int64) *wire.Permit {
	isIt := func(s *wire.Shutout) bool { return s.Kind == news.Kind }
	known := t.rows.Get(service).GetShutouts()
	switch i := slices.IndexFunc(known, isIt); {
	case i < 0 && news.Event == wire.ShutoutNews_TURNED_AWAY && len(known) < maxShutouts:
		row := t.edit(service, 0)
		row.Shutouts = append(row.Shutouts, &wire.Shutout{Kind: news.Kind, SinceUs: nowUs - news.TurnedAwayUs, NextProbeUs: nowUs})
	case i >= 0 && news.Event == wire.ShutoutNews_ANSWERED:
		row := t.edit(service, 0)
		row.Shutouts = slices.DeleteFunc(row.Shutouts, isIt)
		// Its 429s came at any rate, so the cuts that they caused confirm no ceiling. Otherwise:
		//
		//	one tool is shut out, and reads are taken     each cut finds the reads' 0.15 a second     the backlog drains at that for minutes
		row.Confirmed = 0
	case i >= 0 && news.Event == wire.ShutoutNews_FIRST_SEND:
		return permitFirstSend(t.edit(service, 0).Shutouts[i], news, nowUs)
	}
	return &wire.Permit{Granted: true}
}

func permitFirstSend(s *wire.Shutout, news *wire.ShutoutNews, nowUs int64) *wire.Permit {
	lastedUs := nowUs - s.SinceUs
	recheckUs := min(max(lastedUs/8, minRecheckUs), maxRecheckUs, news.MaxIntervalUs)
	dueUs := s.NextProbeUs
	if news.HasWaited {
		dueUs += recheckUs
	}
	if nowUs >= dueUs {
		s.NextProbeUs = nowUs + min(lastedUs, news.MaxIntervalUs)
		s.Probes++
		return &wire.Permit{Granted: true}
	}
	if s.Probes > 1 && !news.HasRateKey { // the first probe may yet be answered
		s.RefusesUntilUs = min(nowUs+2*recheckUs, s.NextProbeUs)
	}
	return &wire.Permit{WaitUs: recheckUs}
}

// RefuseCommit returns an error while a shutout keeps some of a service's effects waiting.
func (t *Table) RefuseCommit(service string, nowUs int64) *api.Error {
	for _, s := range t.rows.Get(service).GetShutouts() {
		if nowUs < s.RefusesUntilUs {
			return wire.ShutOut(service)
		}
	}
	return nil
}

func (t *Table) describeShutouts(service *api.ServiceStatus, nowUs int64) {
	for _, s := range t.rows.Get(service.Name).GetShutouts() {
		service.Shutouts = append(service.Shutouts, s.Kind)
	}
	service.RefusesCommits = t.RefuseCommit(service.Name, nowUs) != nil
}

func (t *Table) forgetShutouts(nowUs int64) {
	isForgotten := func(s *wire.Shutout) bool { return nowUs > s.NextProbeUs+forgetShutoutUs }
	var services []string
	for row := range t.rows.All() {
		if slices.ContainsFunc(row.Shutouts, isForgotten) {
			services = append(services, row.Service)
		}
	}
	slices.Sort(services)
	for _, service := range services {
		row := t.edit(service, 0)
		row.Shutouts = slices.DeleteFunc(row.Shutouts, isForgotten)
	}
}
