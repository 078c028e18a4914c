package admin

import (
	"fmt"
	"time"

	"sluice/api"
)

// handoverShownFor is how long a leader's handover is still news.
const handoverShownFor = 10 * time.Minute

// sickness says which nodes are sick, and what was done about each.
func sickness(s *api.Status) (lines []string) {
	lines = sickReplicas("", s.GetReplicas())
	for _, home := range s.GetHomes() {
		lines = append(lines, sickReplicas(fmt.Sprint(" of home ", home.Number), home.Replicas)...)
	}
	for _, g := range s.GetConnected() {
		if g.Sick {
			lines = append(lines, fmt.Sprintf("Gateway %s is sick: a ping of the leader takes it %v. It sends its workers and its deliveries to the others.",
				g.Name, roughly(g.PingUs)))
		}
	}
	return lines
}

func sickReplicas(group string, replicas []*api.Replica) (lines []string) {
	for _, r := range replicas {
		h := r.Health
		if h.GetSick() {
			lines = append(lines, fmt.Sprintf("Replica %d%s is sick: %s, a write takes %v, and applying takes %v.",
				r.Id, group, reachOf(h), roughly(h.WriteUs), roughly(h.ApplyUs)))
		}
		if h.GetSick() && r.State == api.Replica_LEADER {
			lines = append(lines, "It still leads, since no other replica is known to do better under this load.")
		}
		if ago := duration(h.GetSinceHandoverMs()); h.GetHandovers() > 0 && ago < handoverShownFor {
			lines = append(lines, fmt.Sprintf("Replica %d%s handed over the lead %v ago, because it was sick.", r.Id, group, ago.Round(time.Second)))
		}
	}
	return lines
}

func reachOf(h *api.ReplicaHealth) string {
	if h.Gateways == 0 {
		return "no gateway reaches it"
	}
	return fmt.Sprintf("it is reached by %d of the gateways in %v", h.Gateways, roughly(h.PingUs))
}

func roughly(us int64) time.Duration {
	return (time.Duration(us) * time.Microsecond).Round(time.Millisecond)
}

func (p *page) sickness(s *api.Status) {
	for i, line := range sickness(s) {
		if i == 0 {
			p.row()
		}
		p.line("%s", line)
	}
}
