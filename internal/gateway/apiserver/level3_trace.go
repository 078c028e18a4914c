package apiserver

import (
	"context"
	"fmt"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
)

// checkStatedAt lets a file be silent about undo_leaves_trace at level 3. A gateway of that level could not parse the key on an entry,
// so an entry may have it only once every node has been replaced. That is before silence comes to mean true.
func (a admin) checkStatedAt(ctx context.Context, tools *catalog.Catalog, level uint32) error {
	if level >= 4 {
		return tools.CheckStatedAt("the configuration", level)
	}
	if tools.EntriesStateTraces() {
		if unready := a.statusWithMembers(ctx, &api.GetStatusRequest{Members: true}).UnreadyFor(4); len(unready) > 0 {
			return fmt.Errorf("an entry can have undo_leaves_trace once every node has been upgraded, and that key is not known to %s", strings.Join(unready, ", "))
		}
	}
	return tools.CheckStatedButTraces("the configuration")
}
