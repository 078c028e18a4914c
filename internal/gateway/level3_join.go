package gateway

import (
	"context"

	"sluice/internal/transport/wire"
)

// joinAtLevel3 follows a Join that was refused. A cluster at level 3 lets in no gateway that announces more than 4, and its
// replicas of 0.2.0 cannot be taught otherwise. A cluster at any other level gets its first refusal back.
func (c Config) joinAtLevel3(ctx context.Context, refusal *wire.Reply) (*wire.Reply, error) {
	reply, err := c.LeaderClient.Do(ctx, &wire.Command{Body: &wire.Command_Join{Join: &wire.Join{Identity: c.Identity, Level: 4}}})
	if err == nil && reply.Error != nil {
		return refusal, nil
	}
	return reply, err
}
