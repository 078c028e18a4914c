package pgdriver

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// A name or a proxy can move to a standby that the url does not list, and that Sluice therefore cannot ask.
// So a commit is confirmed only if the primary has no more standbys than the url lists, or waits for every one of them itself. Otherwise:
//
//	a primary commits A, and A's mail goes out     its name moves to an asynchronous standby that lacks A

// sendersSQL lists the clients that stream the primary's log, and says which are standbys, and whether that is a guess.
// A role without pg_read_all_stats sees only their names and databases, and so knows a backup by its name.
const sendersSQL = `SELECT pg_catalog.current_setting('synchronous_standby_names'), pg_catalog.current_setting('synchronous_commit'),
		a.application_name, w.state IS NULL, a.datid IS NULL AND CASE WHEN w.state IS NOT NULL THEN w.replay_lsn IS NOT NULL
			ELSE a.application_name !~ '^(pg_basebackup|pg_receivewal|barman_receive_wal|barman_streaming_backup)$' END
	FROM pg_catalog.pg_stat_get_wal_senders() w, pg_catalog.pg_stat_get_activity(w.pid) a`

var errNoStream = errors.New("commits wait, since a standby in its url does not stream from its primary, nor from another standby in the url; see its primary_conninfo")

// senders is those clients, and the settings that say which of them a commit waits for.
type senders struct {
	standbyNames, synchronousCommit string

	all      []string // their names
	standbys []string
	guessed  bool // from their names
}

func (s *senders) read() query {
	return query{sql: sendersSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		s.standbyNames, s.synchronousCommit = string(c[0]), string(c[1])
		s.all, s.guessed = append(s.all, string(c[2])), string(c[3]) == "t"
		if string(c[4]) == "t" {
			s.standbys = append(s.standbys, string(c[2]))
		}
	}}
}

// unlistedStandby is one that the primary may not wait for.
type unlistedStandby struct {
	why         string
	mayBeBackup bool
}

func (u unlistedStandby) Error() string {
	text := "commits wait, since its primary has a standby that its url does not list, and " + u.why + ". List every standby in the url, " +
		"or have synchronous_standby_names wait for each by name, as 'FIRST 2 (a, b)' does, or set accept_lost_commits = true"
	if u.mayBeBackup {
		text += ". If that client is a backup, grant pg_read_all_stats to Sluice's role, which can then tell"
	}
	return text
}

// standby is a server that a host of the url leads to. Several hosts may lead to one.
type standby struct {
	started string
	feeds   int // how many standbys stream from it
}

// check is given the listed standbys that have the commit. Each must stream from the primary or from another of them. Otherwise:
//
//	a standby follows a copy that was made during this run     it has the run's note, and the copy's positions
func (s *senders) check(listed []standby) error {
	streams := len(s.standbys)
	for _, each := range listed {
		streams += each.feeds
	}
	if len(listed) > 0 && len(s.standbys) == 0 || streams < len(listed) {
		return errNoStream
	}
	return s.checkUnlisted(len(listed))
}

func (s *senders) checkUnlisted(listed int) error {
	if len(s.standbys) <= listed {
		return nil
	}
	awaited, names := parseStandbyNames(s.standbyNames)
	isLeftOut := func(client string) bool { return isPassedOver(names, client) }
	candidates := max(len(names), len(slices.DeleteFunc(slices.Clone(s.all), isLeftOut)))
	refusal := unlistedStandby{mayBeBackup: s.guessed}
	switch i := slices.IndexFunc(s.standbys, isLeftOut); {
	case len(names) == 0:
		refusal.why = "synchronous_standby_names is empty"
	case i >= 0:
		refusal.why = fmt.Sprintf("synchronous_standby_names leaves out %q", s.standbys[i])
	case candidates > awaited:
		refusal.why = fmt.Sprintf("synchronous_standby_names waits for only %d of %d clients, which may include backups and subscribers", awaited, candidates)
	case s.synchronousCommit == "local", s.synchronousCommit == "remote_write": // off counts as on, because of durableSQL
		refusal.why = "synchronous_commit is " + s.synchronousCommit + ", and not on"
	default:
		return nil
	}
	return refusal
}

// isPassedOver reports whether a client is none of those that parseStandbyNames has returned.
func isPassedOver(names []string, client string) bool {
	return !slices.Contains(names, "*") && !slices.Contains(names, strings.ToLower(client))
}

// The server has checked the setting's syntax: [[FIRST | ANY] count (] name, ... [)].
var (
	standbyCount = regexp.MustCompile(`(?is)^\s*(?:first|any)?\s*(\d+)\s*\((.*)\)\s*$`)
	standbyName  = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)
)

// parseStandbyNames returns how many clients a commit waits for, and the different names that those may have, in lower case.
func parseStandbyNames(setting string) (awaited int, names []string) {
	awaited = 1
	if parts := standbyCount.FindStringSubmatch(setting); parts != nil {
		awaited, setting = int(parseNumber([]byte(parts[1]))), parts[2]
	}
	for _, name := range standbyName.FindAllString(strings.ToLower(setting), -1) {
		if name[0] == '"' {
			name = strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return awaited, names
}
