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
