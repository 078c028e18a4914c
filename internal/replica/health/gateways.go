package health

import (
	"maps"
	"time"
)

const (
	// Unusable is the delay of a replica that cannot serve at all.
	Unusable = time.Second
	// forgetAfter is how long a gateway that has stopped pinging still counts.
	forgetAfter = time.Second
)

// Ping is what a gateway says of itself to a replica.
type Ping struct {
	Delay time.Duration // typical of its pings of this replica
	State State
	Local bool // it is on a worker's machine, so other workers cannot move to it, and it is no measure for other nodes
}

// Reach is how well the central gateways reach a replica. It is the answer to a Ping.
type Reach struct {
	Gateways, Sick uint32
	// Delay is the least that half of them are within. So at most half can be much worse, and one never speaks for the rest.
	Delay time.Duration
}

// Gateways has the last Ping of each gateway at one replica. Its zero value is empty.
type Gateways struct{ last map[uint64]heard }

type heard struct {
	Ping
	at time.Duration
}

// Hear takes a gateway's Ping.
func (g *Gateways) Hear(now time.Duration, gateway uint64, ping Ping) {
	if g.last == nil {
		g.last = map[uint64]heard{}
	}
	g.last[gateway] = heard{ping, now}
}

// Last returns a gateway's last Ping, or the zero one.
func (g *Gateways) Last(gateway uint64) Ping { return g.last[gateway].Ping }

// Reach sums the pings up. A gateway whose next ping is overdue has at least that much delay.
func (g *Gateways) Reach(now time.Duration) Reach {
	maps.DeleteFunc(g.last, func(_ uint64, h heard) bool { return now-h.at >= forgetAfter+h.Delay })
	var delays []time.Duration
	var sick uint32
	for _, h := range g.last {
		if h.Local {
			continue
		}
		delays = append(delays, max(h.Delay, now-h.at-Pause(1)))
		if h.State == Sick {
			sick++
		}
	}
	if len(delays) == 0 {
		return Reach{}
	}
	return Reach{uint32(len(delays)), sick, median(delays)}
}

// JudgeGateway takes the leader's answer to a gateway's Ping. No probation may keep most of the gateways out. Otherwise:
//
//	A has recovered, and is on probation     B falls sick or dies, and a load balancer has nobody left
func (v *Verdict) JudgeGateway(now time.Duration, own Ping, all Reach) {
	if all.Gateways == 0 || all.Sick > all.Gateways/2 && !MuchWorse(own.Delay, all.Delay) {
		*v = Verdict{}
		return
	}
	v.Observe(now, own.Delay, all.Delay)
}

// Pong is a replica's answer to a Ping.
type Pong struct {
	Reach
	DiskIsShort bool `json:",omitempty"`
}
