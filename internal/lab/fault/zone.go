package fault

import "sluice/internal/lab/workload"

// inOneZone is a third of some processes, rounded up.
func inOneZone(all int) int { return (all + 2) / 3 }

// parts splits a fault on a zone into one event for each role. Any other event is its own only part.
func (in *Injector) parts(event Event) []Event {
	if event.Target != workload.Zone {
		return []Event{event}
	}
	part := func(target workload.Target, count, home int, workers []int) Event {
		e := Event{Fault: event.Fault, Home: home, Workers: workers, inZone: true}
		e.Target, e.Count = target, count
		return e
	}
	parts := []Event{part(workload.Gateway, inOneZone(len(in.Cluster.Gateways)+len(in.Cluster.LocalGateways)), 0, nil)}
	for home := range 1 + len(in.Cluster.Homes) { // Of a home's replicas, the leader is the worst to lose.
		parts = append(parts, part(workload.Leader, 1, home, nil))
	}
	if len(event.Workers) > 0 {
		parts = append(parts, part(workload.Worker, len(event.Workers), 0, event.Workers))
	}
	return parts
}
