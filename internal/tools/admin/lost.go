package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"sluice/api"
	"sluice/internal/transport/codec"
)

const (
	lostPage = 1000
	// A page is asked for again after lostPause, up to lostTries times, so that a change of leader does not end a long search.
	lostPause, lostTries = 250 * time.Millisecond, 120
)

// Lost lists the workflows of a loss that are too old to replay, in the order of their commits. It shows all or none.
func (o *Operator) Lost(ctx context.Context, effect uint64) error {
	all, r := &api.ListHistoryResponse{}, &api.ListHistoryRequest{LostEffect: effect, Limit: lostPage}
	for tries := 1; ; tries++ {
		page, err := o.admin.ListHistory(ctx, r)
		if err == nil && (page.Cursor != r.Cursor || page.Cursor == "") {
			all.Finished, r.Cursor, tries = append(all.Finished, page.Finished...), page.Cursor, 0
			if r.Cursor == "" {
				break
			}
			continue
		}
		failure, _ := errors.AsType[*api.Error](codec.FromStatus(err))
		if err != nil && failure.GetCode() != api.Error_UNAVAILABLE || tries == lostTries {
			return cmp.Or(err, errors.New("the replicas have saved no checkpoint since the loss: try again"))
		}
		time.Sleep(lostPause)
	}
	slices.SortFunc(all.Finished, func(a, b *api.Finished) int { return cmp.Compare(a.LostOrder, b.LostOrder) })
	all.Finished = slices.CompactFunc(all.Finished, func(a, b *api.Finished) bool { return a.LostOrder == b.LostOrder })
	return o.show(all, func(p *page) {
		for _, f := range all.Finished {
			p.line("%s", f.Workflow)
		}
		p.line("%d are named. Sluice cannot name one that is older than id_memory, or than the upgrade from 0.4.0.", len(all.Finished))
	})
}
