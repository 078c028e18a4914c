package client

import (
	"context"
	"fmt"

	"sluice/api"
)

// agreeOnCluster returns the cluster that most of the gateways are of. Two processes with one list so never choose different ones.
func agreeOnCluster(ctx context.Context, config Config) (string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan string, len(config.Gateways))
	for _, address := range config.Gateways {
		go func() { answers <- askCluster(ctx, address, config) }()
	}
	votes := map[string]int{}
	for range config.Gateways {
		cluster := <-answers
		if votes[cluster]++; ctx.Err() == nil && 2*votes[cluster] > len(config.Gateways) {
			return cluster, nil
		}
	}
	return "", fmt.Errorf("sluice: most of %v must answer for one cluster, unless SLUICE_CLUSTER names it", config.Gateways)
}

func askCluster(ctx context.Context, address string, config Config) string {
	for ; ctx.Err() == nil; sleep(ctx, heartbeatInterval) {
		s := openStream(ctx, address, config)
		s.sendHeartbeat(&api.Heartbeat{Worker: config.Name, Level: protocolLevel})
		select {
		case b := <-s.beats:
			if s.fail(nil); b.resp.GetLease() != nil {
				return b.resp.GetLease().Cluster
			}
		case <-s.ctx.Done():
		}
	}
	return ""
}
