package pgdriver

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/gateway/driver"
	"sluice/internal/txn/record"
)

// A limit for each intent does not limit their sum: five intents a second that take 200 ms each would fill the lane.
// So the lane times every attempt, and keeps an account for each kind of intent. Kinds that are slow on average
// share the quarter of the lane's time that long attempts have (budget.go), and wait outside the lane for the rest.
//
// Slow is relative too. If the database is slow for everybody, there is nobody to leave the other three quarters to.
// So a kind is slow only while it takes several times as long as the quickest kind that the lane has lately applied.
// A kind that has not been timed yet is taken to be quick. Otherwise:
//
//	thirty slow intents are all that the lane has seen, so they are not rationed
//	a quick intent joins the lane behind them, and is first timed when they have all been applied

const (
	// ordinaryTime is what an attempt may take on average before its kind is slow.
	ordinaryTime = 10 * time.Millisecond
	// slowExcess is how far beyond that a kind's attempts must have gone in all. One attempt counts
	// for at most quickLimit, so a pause of the server cannot make a kind slow.
	slowExcess = 2 * quickLimit
	// slowFactor is how many times the pace of the quickest kind a slow kind has.
	slowFactor = 3
	// quickestMemory is how long a kind stays the quickest after its last attempt.
	quickestMemory = 5 * time.Second
	// paceAttempts is about how many of a kind's attempts its pace is the average of.
	paceAttempts = 8
	// maxBatchTime ends a batch, so that the next one shows which kinds have joined the lane since.
	maxBatchTime = 4 * quickLimit
	// maxKinds bounds the memory for accounts.
	maxKinds = 10_000
)

// kindOf names the statements that an intent runs and the collections that it reads and writes, and counts them.
func kindOf(steps []driver.Step) (kind string, parts int) {
	names := make([]string, len(steps))
	for i, step := range steps {
		switch {
		case step.Call != nil:
			names[i] = "call " + step.Call.Tool.Name
		case record.Writes(step.Op):
			names[i] = "write " + step.Records.Name
		default:
			names[i] = "read " + step.Records.Name
		}
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return strings.Join(names, ","), len(names)
}

// kindAccount is what the attempts of one kind have lately taken.
type kindAccount struct {
	excess   time.Duration // beyond ordinaryTime, in all
	pace     time.Duration // for each of the kind's statements and collections, on average
	attempts time.Duration // how many the average is of
	last     time.Time
}

// isSlow reports whether an intent is of a slow kind, and if so whether such an intent may be applied now.
func (l *longAttempts) isSlow(steps []driver.Step) (slow, due bool) {
	kind, _ := kindOf(steps)
	l.mu.Lock()
	defer l.mu.Unlock()
	slow = l.kinds[kind] != nil && l.lags(l.kinds[kind])
	return slow, slow && !time.Now().Before(l.due)
}

// isQuick reports whether an intent's kind has been timed, and has lately taken no more than the ordinary time.
func (l *longAttempts) isQuick(steps []driver.Step) bool {
	kind, _ := kindOf(steps)
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.kinds[kind]
	return k != nil && k.attempts == paceAttempts && k.excess == 0
}

// lags reports whether a kind is slow. The caller holds mu.
func (l *longAttempts) lags(k *kindAccount) bool {
	return k.excess > slowExcess && k.pace > slowFactor*l.quickest.pace
}

// accountOf returns a kind's account, which is new if there is none. The caller holds mu.
func (l *longAttempts) accountOf(kind string) *kindAccount {
	if l.kinds == nil || len(l.kinds) > maxKinds {
		l.kinds = map[string]*kindAccount{}
	}
	if l.kinds[kind] == nil {
		l.kinds[kind] = &kindAccount{}
	}
	return l.kinds[kind]
}

// expect notes that an intent is waiting in the lane, so that slower kinds ahead of it make way.
func (l *longAttempts) expect(steps []driver.Step) {
	kind, _ := kindOf(steps)
	l.mu.Lock()
	defer l.mu.Unlock()
	if k := l.accountOf(kind); l.quickest == nil || k.pace < l.quickest.pace {
		l.quickest, k.last = k, time.Now()
	}
}

// charge records what an attempt took, whatever came of it.
func (l *longAttempts) charge(steps []driver.Step, took time.Duration) {
	kind, parts := kindOf(steps)
	l.mu.Lock()
	defer l.mu.Unlock()
	k := l.accountOf(kind)
	counted := min(took, quickLimit)
	k.excess = min(max(0, k.excess+counted-ordinaryTime), slowExcess+quickLimit)
	k.attempts, k.last = min(k.attempts+1, paceAttempts), time.Now()
	k.pace += (counted/time.Duration(max(parts, 1)) - k.pace) / k.attempts
	if l.quickest == nil || k.pace < l.quickest.pace || k.last.Sub(l.quickest.last) > quickestMemory {
		l.quickest = k
	}
	if l.lags(k) {
		l.restAfter(took - ordinaryTime)
	}
}

// clockSQL returns the age of the transaction in microseconds, and stops the pipeline if that is over $1.
const clockSQL = `SELECT CASE WHEN age > $1::int8 THEN sluice_unexpected()::int ELSE age END
	FROM (SELECT (date_part('epoch', clock_timestamp() - now()) * 1e6)::int8 AS age OFFSET 0) clock`

// stopwatch times the groups of one script. It asks the server, which sends all of a script's results at once.
type stopwatch struct {
	began    time.Time
	limit    time.Duration   // on the transaction's age
	readings []time.Duration // one before each group, and one after the last
}

func (t *transaction) newStopwatch() *stopwatch {
	return &stopwatch{began: time.Now(), limit: time.Since(t.began) + quickLimit}
}

// read returns a query that takes a reading. If mayStop is set, the query fails once the pipeline has taken
// quickLimit, so that the driver can turn the remaining intents of a kind away when that kind has become slow.
func (w *stopwatch) read(mayStop bool) query {
	var limit []byte // NULL stops nothing
	if mayStop {
		limit = strconv.AppendInt(nil, w.limit.Microseconds(), 10)
	}
	return query{sql: clockSQL, params: [][]byte{limit}, onRow: func(_ []pgconn.FieldDescription, c [][]byte) {
		age, _ := strconv.ParseInt(string(c[0]), 10, 64)
		w.readings = append(w.readings, time.Duration(age)*time.Microsecond)
	}}
}

// charge shares out the time of each group that began. If the script stopped, the last of them took the rest of its time.
func (w *stopwatch) charge(accounts *longAttempts, groups [][]*attempt) {
	for i, group := range groups[:min(len(groups), len(w.readings))] {
		took := time.Since(w.began) - (w.readings[i] - w.readings[0])
		if i+1 < len(w.readings) {
			took = w.readings[i+1] - w.readings[i]
		}
		for _, a := range group {
			accounts.charge(a.Steps, took/time.Duration(len(group)))
		}
	}
}
