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

// sendersSQL lists the clients that stream the primary's log, and says which are physical and which are standbys.
// A role without pg_read_all_stats sees only their names and databases, and so knows a backup by its name.
const sendersSQL = `SELECT pg_catalog.current_setting('synchronous_standby_names'), pg_catalog.current_setting('synchronous_commit'),
		a.application_name, a.datid IS NULL, a.datid IS NULL AND CASE WHEN w.state IS NOT NULL THEN w.replay_lsn IS NOT NULL
			ELSE a.application_name !~ '^(pg_basebackup|pg_receivewal|barman_)' END
	FROM pg_catalog.pg_stat_get_wal_senders() w, pg_catalog.pg_stat_get_activity(w.pid) a`

var errNoStream = errors.New("commits wait, since the standbys in its url do not stream from its primary; see their primary_conninfo")

// senders is those clients, and the settings that say which of them a commit waits for.
type senders struct {
	standbyNames, synchronousCommit string

	all      []string // their names
	standbys []string
	physical bool // any is
}

func (s *senders) read() query {
	return query{sql: sendersSQL, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		s.standbyNames, s.synchronousCommit = string(c[0]), string(c[1])
		s.all, s.physical = append(s.all, string(c[2])), s.physical || string(c[3]) == "t"
		if string(c[4]) == "t" {
			s.standbys = append(s.standbys, string(c[2]))
		}
	}}
}

// unlistedStandby says why the primary may not wait for such a standby.
type unlistedStandby string

func (u unlistedStandby) Error() string {
	return "commits wait, since its primary has a standby that its url does not list, and " + string(u) + ". List every standby in the url, " +
		"or have synchronous_standby_names wait for each by name, as 'FIRST 2 (a, b)' does, or set accept_lost_commits = true"
}

// check is told how many of the url's hosts are standbys that have the commit.
func (s *senders) check(listed int) error {
	if listed > 0 && !s.physical { // they follow a copy of this run
		return errNoStream
	}
	return s.checkUnlisted(listed)
}

func (s *senders) checkUnlisted(listed int) error {
	if len(s.standbys) <= listed {
		return nil
	}
	awaited, names := parseStandbyNames(s.standbyNames)
	isPassedOver := func(client string) bool {
		return !slices.Contains(names, "*") && !slices.Contains(names, strings.ToLower(client))
	}
	candidates := max(len(names), len(slices.DeleteFunc(slices.Clone(s.all), isPassedOver)))
	switch i := slices.IndexFunc(s.standbys, isPassedOver); {
	case len(names) == 0:
		return unlistedStandby("synchronous_standby_names is empty")
	case i >= 0:
		return unlistedStandby(fmt.Sprintf("synchronous_standby_names leaves out %q", s.standbys[i]))
	case candidates > awaited:
		return unlistedStandby(fmt.Sprintf("synchronous_standby_names waits for only %d of %d clients, which may include backups and subscribers", awaited, candidates))
	case s.synchronousCommit == "local", s.synchronousCommit == "remote_write": // off counts as on, because of durableSQL
		return unlistedStandby("synchronous_commit is " + s.synchronousCommit + ", and not on")
	}
	return nil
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
