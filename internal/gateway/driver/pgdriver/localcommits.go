package pgdriver

import (
	"errors"
	"slices"
)

// With a synchronous standby, a commit waits for that standby twice: the server does, and then the driver asks (standbys.go).
// While the server has just one standby, and the driver's questions reach that, it makes one wait of the two.
//
//   - A subordinate prepares and commits on the primary's disk alone. The driver's wait follows both, as ever. Nobody sees a prepared
//     transaction, and one that a failover takes back to that state is committed again.
//   - The coordinator's COMMIT stays synchronous, or other programs could see what a failover then takes away. The driver listens while that is under way (listen.go).

const (
	// localSessionSQL leaves remote_apply alone, which lets readers on a standby see a commit.
	// It sets the session, since a COMMIT PREPARED cannot share a transaction.
	localSessionSQL = `SELECT set_config('synchronous_commit', 'local', false) WHERE current_setting('synchronous_commit') <> 'remote_apply'`
	resetLocalSQL   = `RESET synchronous_commit`
)

// askedAll names a server whose last commit has found that it waits for no client that the driver does not ask.
type askedAll struct{ server string }

var errWasLocal = errors.New("its primary has begun to wait for a client that its url does not list")

// noteSenders follows a commit's wait for the listed standbys. It fails if the commit was local, and should not have been. Otherwise:
//
//	a standby that is not listed becomes synchronous     a local commit is confirmed without it, and it is promoted
//
// If the server has one standby, whatever a listed one has received has passed through that. Of several, the listed ones may all stream from the same.
func (p *primary) noteSenders(at position, end *logEnd, listed int) error {
	s := &end.senders
	awaited, names := parseStandbyNames(s.standbyNames)
	candidates := slices.DeleteFunc(slices.Clone(s.standbys), func(client string) bool { return isPassedOver(names, client) })
	if len(s.all) == 1 && listed > 0 && len(candidates) >= awaited {
		p.askedAll.Store(&askedAll{end.started})
		return nil
	}
	if p.askedAll.Store(nil); at.isLocal && len(names) > 0 {
		return errWasLocal
	}
	return nil
}

func (p *primary) asksAll(session *prepared) bool {
	asked := p.askedAll.Load()
	return asked != nil && asked.server == session.server
}

// durability returns the queries that say what a subordinate's PREPARE and COMMIT PREPARED wait for.
func (p *part) durability() []query {
	session := preparedOn(p.session.conn)
	switch session.isLocal = p.driver.primary.asksAll(session) && p.driver.primary.waitsForHosts(); {
	case session.isLocal:
		session.wasLocal = true
		return []query{{sql: localSessionSQL}}
	case session.wasLocal:
		return []query{{sql: resetLocalSQL}, {sql: durableSessionSQL}}
	}
	return []query{{sql: durableSessionSQL}}
}
