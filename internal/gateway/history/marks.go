package history

import (
	"cmp"
	"context"
	"encoding/hex"
	"strconv"
	"strings"

	"sluice/api"
	"sluice/internal/transport/wire"
)

// Marks returns one page of the marks that a search selects, and the cursor of the next, or "" after the last.
// It goes through the groups in turn. While a group's checkpoint may lack some marks, the page is empty and the cursor stays.
func (k *Keeper) Marks(ctx context.Context, search *wire.MarkSearch, limit uint32, cursor string) (_ []*wire.Confirmed, next string, _ error) {
	groups, inUse := k.config.Groups()
	homeText, fromText, _ := strings.Cut(cmp.Or(cursor, "0."), ".")
	home, homeErr := strconv.Atoi(homeText)
	from, fromErr := hex.DecodeString(fromText)
	switch {
	case len(groups) <= int(inUse):
		return nil, "", api.Errorf(api.Error_UNAVAILABLE, "this gateway has not yet reached every home")
	case homeErr != nil || fromErr != nil || home < 0 || home >= len(groups):
		return nil, "", api.Errorf(api.Error_INVALID, "cursor must be that of an earlier response")
	}
	search = wire.Copy(search)
	search.From = from
	filter := &api.ListHistoryRequest{Limit: min(cmp.Or(limit, defaultLimit), maxLimit)}
	request := &wire.HistoryRequest{Search: &wire.HistorySearch{Filter: filter, Before: &wire.HistoryCursor{}, Marks: search}}
	reply, err := ask(ctx, groups[home], groups[home].Leader(), request)
	switch {
	case err != nil:
		return nil, "", api.Errorf(api.Error_UNAVAILABLE, "%s cannot be read: %v", groupName(home), err)
	case reply.MarksUnsaved:
		next = strconv.Itoa(home) + "." + fromText
	case len(reply.MarksFrom) > 0:
		next = strconv.Itoa(home) + "." + hex.EncodeToString(reply.MarksFrom)
	case home < int(inUse):
		next = strconv.Itoa(home+1) + "."
	}
	return reply.Marked, next, nil
}
