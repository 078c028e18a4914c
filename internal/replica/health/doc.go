// Package health finds the nodes that are sick: alive, and much slower than others that could do their job.
//
// There is one measurement. Every gateway keeps pinging every replica, and a [Gauge] holds how long that typically takes.
// A ping does no work, so it is slow when either process is kept from running or the link between them is slow or cut,
// and not because the log or a service has a backlog. Each replica gathers its pings in [Gateways]:
//
//	            replica 1   replica 2   replica 3
//	gateway A      200           1           1
//	gateway B      200           1           1      replica 1 is sick, and so is gateway C
//	gateway C      250          50          50
//
// And there is one rule, [Verdict]. A replica holds its column against the best other replica's, and a leader that is slow
// hands over (package core). A gateway holds its ping of the leader against the other gateways', and one that is slow sends
// its workers and its deliveries elsewhere (package leaderclient).
//
// No promise rests on a verdict: a wrong one costs time. The package has no clock and no I/O, so the simulator runs it too.
// journal/sick-nodes.md has the rules that lost.
package health
