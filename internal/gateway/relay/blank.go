package relay

import (
	"context"
	"math"
	"slices"
	"strconv"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// That Sluice's tables lack a commit proves its writes missing only if those tables are older than the commit. Otherwise:
//
//	A takes one unit     a migration drops sluice_progress     the replay takes the unit again
//
// They are older if they show an earlier commit, since nothing commits in a database from its loss until all of that is resolved.
// A database that shows none is **blank**. Its tables were dropped, or left out of a dump, or it is older than Sluice's first commit
// there. Nothing tells those apart, so a replay writes nothing until an operator has said which commits the database has.

const blankReason = "Sluice's tables in the database show no earlier commit. They may have been dropped, or left out of a restore, so it cannot be told whether " +
	"these writes are there. Look, and replay with --first-missing: see `sluice replay --help`"

// isBlank looks under every name that the database has had.
func (db databaseClient) isBlank(ctx context.Context) (bool, error) {
	reply, err := db.askAudit(ctx, &wire.Audit{Database: db.service.Name, OnlyFloor: true})
	if err != nil {
		return false, err
	}
	clients := []databaseClient{db}
	for _, former := range reply.GetFloor().GetFormer() {
		clients = append(clients, db.formerly(former.Database))
	}
	for _, client := range clients {
		if reaches, err := client.reaches(ctx); err != nil || showsACommit(reaches) {
			return false, err
		}
	}
	return true, nil
}

// showsACommit leaves out the lanes of replays, which also run in a blank database.
func showsACommit(reaches []*wire.Reach) bool {
	return slices.ContainsFunc(reaches, func(r *wire.Reach) bool { return r.Number > 0 && r.Lane != wire.ReplayLane(r.Database) })
}

// operatorsWord says that a database has the lost entries before a place in the tail, and none from there on.
type operatorsWord struct {
	given        bool
	firstMissing uint64
}

func (w operatorsWord) namesAMissingOne() bool { return w.given && w.firstMissing != math.MaxUint64 }

// wordOn reads api.ResolveRequest.FirstMissing.
func (c *Relay) wordOn(ctx context.Context, database, firstMissing string) (operatorsWord, error) {
	switch firstMissing {
	case "":
		return operatorsWord{}, nil
	case "oldest":
		return operatorsWord{given: true}, nil
	case "none":
		return operatorsWord{given: true, firstMissing: math.MaxUint64}, nil
	}
	effect, err := strconv.ParseUint(firstMissing, 10, 64)
	if err != nil {
		return operatorsWord{}, api.Errorf(api.Error_INVALID, "the first missing commit must be none, oldest or an effect's id, not %.100q", firstMissing)
	}
	e, err := c.LostEffect(ctx, effect)
	if err != nil {
		return operatorsWord{}, err
	}
	if e.GetService() != database {
		return operatorsWord{}, api.Errorf(api.Error_INVALID, "effect %d is not parked as lost in %.100q. Look again at those that are, and name the oldest that is missing", effect, database)
	}
	return operatorsWord{given: true, firstMissing: e.Links.Lost.Place}, nil
}

// LostEffect returns a parked effect that stands for lost writes, or nil for any other.
func (c *Relay) LostEffect(ctx context.Context, effect uint64) (*wire.Effect, error) {
	reply, err := c.do(ctx, &wire.Command{Body: &wire.Command_Query{Query: &wire.Query{Body: &wire.Query_StoppedIntent{StoppedIntent: effect}}}})
	if len(reply.GetParked()) == 0 {
		return nil, err
	}
	return reply.Parked[0], nil
}

// covers reports whether an entry comes before the first that the operator has missed.
func (w operatorsWord) covers(c *wire.Confirmed) bool { return c.GetPlace() < w.firstMissing }

// vouchesFor reports whether an entry is only recorded again, since the operator has said that the database has its writes.
//
// No row shows a person whether a reservation was made or released, and either is harmless to repeat. So those need no word, and take none.
// Only a promise that has ended is left out, since its last pass may be vouched for, and would then release nothing. Otherwise:
//
//	A is promised the last unit, and its call leaves     a backup is restored, which has every write     B takes that unit
func (r replayer) vouchesFor(next *wire.ReplayReply) bool {
	switch c := next.Intent; {
	case c == nil, c.Surplus:
		return false
	case !c.Pass.Writes():
		return c.Pass.Kind == wire.Pass_PROMISE && !next.PromiseIsOpen && (r.word.covers(c) || r.lacksWord())
	default:
		return r.word.covers(c)
	}
}

func (r replayer) lacksWord() bool { return r.blank && !r.word.given }
