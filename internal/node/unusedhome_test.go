package node_test

import (
	"testing"

	"sluice/internal/gateway/leaderclient"
	"sluice/internal/replica"
	"sluice/internal/transport/wire"
)

func TestAHomeThatNeverAnsweredCanBeFoundedAnew(t *testing.T) {
	onFakeClock(t, func(t *testing.T) {
		c := prepare(t)
		c.startWithHomes(0)
		link := leaderclient.Dial(leaderclient.Config{Cluster: c.config.Cluster, Gateway: 99, Replicas: c.config.Replicas})
		defer link.Close()
		gone := &wire.Home{Number: 1, Group: 7, Replicas: []*wire.HomeReplica{{Id: 1, Address: "127.0.0.1:1"}}}
		_, err := wire.UnlessRefused(link.Do(t.Context(), &wire.Command{Body: &wire.Command_AddHome{AddHome: gone}}))
		must(t, err)

		home := c.newGroup(1)
		home.powerOn(1, 2, 3)
		c.await("it is founded", func() bool {
			_, err := replica.FoundRunning(t.Context(), home.addresses[1], nil)
			return err == nil
		})
		home.awaitCaughtUp()
		home.add()
	})
}
