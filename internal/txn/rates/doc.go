// Package rates keeps the requests of all gateways within each service's rate.
//
// A gateway asks for a permit before each request to a service that has a rate, and is told when to send it, or when to
// ask again. The rate is the configured one, or a lower one that has been learned from the service's own 429s.
// A permit only delays a request, so no promise rests on one, and a permit that is lost or given twice costs one request's time.
//
// rates.go shares a rate out, and learn.go finds one. The gateway's side is relay/rate.go.
// Like txn, of which it is a part, it has no I/O, clock or goroutine.
package rates
