package cluster

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc"

	"sluice/api"
)

// anyGateway is the name under which every gateway reaches the homes.
const anyGateway = "any gateway"

// addHome starts the next home's replicas, and waits until the home is in use.
func (c *Cluster) addHome(ctx context.Context) error {
	number := len(c.Homes) + 1
	nameOf := func(i int) string { return fmt.Sprintf("home-%d-%d", number, i+1) }
	var addrs []string
	for range replicaCount {
		addr, err := c.group.FreeAddr()
		if err != nil {
			return err
		}
		addrs = append(addrs, addr)
	}
	var replicas []*Process
	for i, addr := range addrs {
		peers, err := c.replicasFlag(nameOf(i), addrs, nameOf)
		if err != nil {
			return err
		}
		p, err := c.add(nameOf(i), Home, addr, "--id", strconv.Itoa(i+1), "--home", strconv.Itoa(number),
			"--home-replicas", peers, "--data", c.diskOf(nameOf(i)), "--peer-listen", addr)
		if err == nil {
			err = c.startNew(p, i, number)
		}
		if err != nil {
			return err
		}
		replicas = append(replicas, p)
	}
	c.Homes = append(c.Homes, replicas)
	// All gateways get the same addresses from the orderer. So a gateway that is isolated still reaches the homes.
	forGateways, err := c.replicasFlag(anyGateway, addrs, nameOf)
	if err != nil {
		return err
	}
	return c.useHome(ctx, &api.AddHomeRequest{Number: uint32(number), Replicas: strings.Split(forGateways, ",")})
}

func (c *Cluster) useHome(ctx context.Context, home *api.AddHomeRequest) error {
	admin, err := DialAdmin(c.GatewayAddrs(), c.Secure)
	if err != nil {
		return err
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		status, err := ask(ctx, admin, func(ctx context.Context, conn *grpc.ClientConn) (*api.Status, error) {
			if _, err := api.NewAdminClient(conn).AddHome(ctx, home); err != nil {
				return nil, err
			}
			return api.NewAdminClient(conn).GetStatus(ctx, &api.GetStatusRequest{Members: true})
		})
		if homes := status.GetHomes(); len(homes) >= int(home.Number) && homes[home.Number-1].InUse {
			return nil
		}
		if late := Sleep(ctx, 50*time.Millisecond); late != nil {
			return fmt.Errorf("home %d did not come into use: %w; last: %v", home.Number, late, err)
		}
	}
}
