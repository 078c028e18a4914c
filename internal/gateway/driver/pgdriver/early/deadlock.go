package early

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// PostgreSQL finds no deadlock that leads through a prepared transaction. A promise whose call stands cannot give way, so the other program must. Otherwise:
//
//	a migration of the depots waits for a promise's read lock     the promise's late write checks its depot, and waits for the migration

const (
	// aheadSQL lists the processes $1 and all that they wait for, nearest first. Each has the promises' transactions
	// that it waits for, and whether it has done so for deadlock_timeout.
	aheadSQL = `WITH RECURSIVE ` + waitsSQL + `,
		ahead (pid, depth) AS (SELECT unnest($1::int[]), 1 UNION SELECT unnest(pg_blocking_pids(pid)), depth + 1 FROM ahead WHERE pid <> 0 AND depth < 32)
		SELECT pid, min(depth), coalesce((SELECT concat_ws(', ', usename, nullif(application_name, '')) FROM pg_stat_activity a WHERE a.pid = ahead.pid), ''),
			ARRAY(SELECT DISTINCT gid FROM waits WHERE waits.pid = ahead.pid),
			EXISTS (SELECT FROM waits WHERE waits.pid = ahead.pid AND waitstart < clock_timestamp() - current_setting('deadlock_timeout')::interval)
		FROM ahead GROUP BY pid ORDER BY 2, 1`
	claimedSQL = `SELECT ARRAY(SELECT number || ' ' || substr(lane, length('claims ') + 1) FROM sluice_verdicts WHERE kind = 'CLAIM')`

	// MayCancelSQL is true if the role can cancel other roles' statements, itself or through the guard.
	MayCancelSQL = `SELECT pg_has_role('pg_signal_backend', 'USAGE') OR EXISTS (SELECT FROM pg_proc WHERE proname = 'cancel_waiter'
		AND pronamespace = to_regnamespace('sluice_guard') AND pg_has_role(proowner, 'pg_signal_backend', 'USAGE'))`
)

// process is one that an apply waits for, directly or not.
type process struct {
	pid, depth int32
	who        string
	awaits     []string
	isOverdue  bool
}

func (p process) String() string {
	if p.pid == 0 {
		return "a prepared transaction"
	}
	return fmt.Sprintf("process %d (%s)", p.pid, p.who)
}

// Unblock takes the processes for which a promise's apply has waited. Of those and all ahead of them, it cancels the nearest that wait for
// this promise, or for another whose apply has begun. A call that is still out ends by itself. It returns a description for an operator.
func (b *Books) Unblock(ctx context.Context, promise Promise, blockers []int32) (string, error) {
	ahead, err := b.ahead(ctx, blockers)
	if err != nil || len(ahead) == 0 {
		return "", err
	}
	var applying []string
	_ = b.pool.QueryRow(ctx, claimedSQL).Scan(&applying) // that table may be the one that is locked
	applying = append(applying, strconv.FormatUint(promise.ID, 10)+" "+promise.Cluster)
	isApplying := func(name string) bool {
		words := strings.SplitN(name, " ", 5)
		return len(words) == 5 && slices.Contains(applying, words[1]+" "+words[4])
	}
	text, nearest := "it waits for "+ahead[0].String(), int32(0)
	for _, p := range ahead {
		if !slices.ContainsFunc(p.awaits, isApplying) || nearest != 0 && p.depth > nearest {
			continue
		}
		if nearest = p.depth; !p.isOverdue { // one that is further ahead may have waited longer, and be only a bystander
			continue
		}
		if failure := b.cancel(ctx, p.pid); hasCode(failure, insufficientPrivilege) {
			text += fmt.Sprintf("; %s waits for a promise in turn, and the role may not cancel that: run SELECT pg_cancel_backend(%d), and grant pg_signal_backend", p, p.pid)
		} else {
			err = errors.Join(err, failure)
		}
	}
	return text, err
}

func (b *Books) ahead(ctx context.Context, blockers []int32) (all []process, _ error) {
	rows, _ := b.pool.Query(ctx, aheadSQL, blockers) // which keep the error
	defer rows.Close()
	for rows.Next() {
		var p process
		if err := rows.Scan(&p.pid, &p.depth, &p.who, &p.awaits, &p.isOverdue); err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	return all, rows.Err()
}

func (b *Books) cancel(ctx context.Context, pid int32) error {
	_, err := b.pool.Exec(ctx, "SELECT sluice_guard.cancel_waiter($1)", pid)
	if hasCode(err, undefinedFunction, undefinedSchema, insufficientPrivilege) {
		_, err = b.pool.Exec(ctx, "SELECT pg_cancel_backend($1) WHERE 0 = ANY (pg_blocking_pids($1))", pid)
	}
	return err
}
