//go:build integration

package pgdriver

import "time"

const QuickLimit, LongestTurn = quickLimit, longestTurn

// Turns returns something that changes with each turn of the lane's.
func (d *Driver) Turns() time.Time { return d.starved.due }

// LaneTraffic counts what the lane's idle session has sent.
func (d *Driver) LaneTraffic() (roundTrips, statements int) {
	p := preparedOn(d.idleSession.Load().conn)
	return p.roundTrips, p.executed
}

// Unration lets every slow intent have its long attempt at once.
func (d *Driver) Unration() { d.long.unrationed = true }
