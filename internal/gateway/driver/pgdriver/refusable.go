package pgdriver

import (
	"context"
	"encoding/json"
	"slices"

	"sluice/internal/gateway/driver"
	"sluice/internal/transport/wire"
)

// A reversible or deciding statement is judged by the code that its own session runs. Its gateway's description may be older. Otherwise:
//
//	A's snapshot reads 100, and B adds 50     a migration gives the statement's table a trigger     A's statement stores 110 through it

// writeRefusably makes such a statement. It returns the tables that the statement may have overwritten, if the call asks for them.
func (d describer) writeRefusably(ctx context.Context, send sender, call *driver.Call, q query, into *result, stamped bool) (*wire.TableNames, error) {
	lists := call.ListsTables || len(call.Spares) > 0
	byText := &driver.Tables{}
	if lists && stamped {
		var err error
		if byText, err = d.describeTables(ctx, send, call.Tool); err != nil {
			return nil, err
		}
	}
	overwritten := byText.Overwritten
	if lists && !byText.Known || len(d.service.Postgres.Collections) > 0 {
		observed, err := d.writeObserved(ctx, send, call, q, into)
		if err != nil {
			return nil, err
		}
		if !byText.Known {
			overwritten = observed.overwritten("", 0)
		}
	} else if _, err := d.writeAlone(ctx, send, call, q, into); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(overwritten, call.Spares.Has); i >= 0 {
		return nil, misfitf("%s may overwrite the table %s, which only a snapshot of the workflow has read. "+
			"The database's code has just changed: run the workflow again", call.Tool.Name, overwritten[i])
	}
	if !call.ListsTables {
		return nil, nil
	}
	return &wire.TableNames{Names: overwritten}, nil
}

// writeObserved refuses the statement if it has used a collection's table (onepath.go).
func (d describer) writeObserved(ctx context.Context, send sender, call *driver.Call, q query, into *result) (*observation, error) {
	var observed observation
	var described string
	if _, err := send(ctx, withoutWorkers, d.askCollectionTables(&described), observed.begin()); err != nil {
		return nil, err
	}
	var collections collectionTables
	if err := json.Unmarshal([]byte(described), &collections); err != nil {
		return nil, err
	}
	known, err := d.writeAlone(ctx, send, call, q, into, collections.oids()...)
	if err != nil {
		return nil, err
	}
	if _, err := send(ctx, observed.end()...); err != nil {
		return nil, err
	}
	return &observed, collections.check(call.Tool, &observed, known.hidden, into.undone+into.count)
}
