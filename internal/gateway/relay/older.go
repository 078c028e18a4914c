package relay

import (
	"context"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// OnlyLacked takes out of some marks the statements that a database has. A statement has no number there, so only its key can tell.
func (c *Relay) OnlyLacked(ctx context.Context, database string, marks []*wire.Confirmed) ([]*wire.Confirmed, error) {
	var keys []driver.Key
	for _, mark := range marks {
		if mark.Key != "" {
			keys = append(keys, driver.Key{Name: mark.Key, EndsWallMs: mark.KeyEndsWallMs})
		}
	}
	if len(keys) == 0 {
		return marks, nil
	}
	db, err := c.database(database)
	if err != nil {
		return nil, err
	}
	unanswered, answer := db.Unanswered(ctx, db.deadline(), keys)
	isThere := func(mark *wire.Confirmed) bool { return mark.Key != "" && !slices.Contains(unanswered, mark.Key) }
	return slices.DeleteFunc(marks, isThere), db.errorOf(answer)
}

// LeaveNumberedReceipt is LeaveReceipts for an effect that stands for what is beyond the tail. A key would expire, and be dropped from the tail,
// while the homes can still name those workflows. So this receipt is an empty intent, the only one of a lane that is named for the effect.
func (c *Relay) LeaveNumberedReceipt(ctx context.Context, e *wire.Effect) error {
	if _, err := c.database(e.Service); err != nil {
		return nil // it has left the configuration
	}
	db, err := c.awaitDatabase(ctx, e.Service)
	if err == nil {
		err = db.errorOf(db.awaitTimeline(ctx))
	}
	if err != nil {
		return err
	}
	receipt := &wire.Confirmed{Databases: []string{e.Service}, Lane: wire.ReplayLane(e.Service), Incarnation: e.Id, Number: 1}
	batch := &driver.Batch{Lane: c.laneName(receipt.Lane, receipt.Incarnation), Grant: 1, Intents: []driver.Intent{{Number: receipt.Number, ID: e.Id}}}
	if _, answer := db.Decide(ctx, db.deadline(), batch); answer.Kind != driver.Done {
		return db.errorOf(answer)
	}
	_, err = c.logReplay(ctx, &wire.Replay{Step: wire.Replay_RECEIPTS, Only: e.Id, Receipts: []*wire.Confirmed{receipt}})
	return err
}
