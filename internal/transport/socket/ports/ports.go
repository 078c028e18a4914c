// Package ports has the one rule by which clusters and tests on one machine choose ports for the processes that they start.
//
// A port must stay free while its process is starting or down. So it is below the range that the kernel gives to outgoing
// connections, and whoever has chosen it holds the UDP port of that number. Scripts keep the rule with repro/scripts/ports.py.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"time"
)

// Reserve returns a loopback address that nothing listens on, and that nobody else chooses until release is called.
func Reserve() (address string, release func(), err error) {
	const lowest, count, attempts = 10_000, 22_000, 1000
	for range attempts {
		address = fmt.Sprint("127.0.0.1:", lowest+rand.IntN(count))
		var twin net.PacketConn
		if twin, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		if err = CheckFree(address); err == nil {
			return address, func() { twin.Close() }, nil
		}
		twin.Close()
	}
	return "", nil, fmt.Errorf("no free port: %w", err)
}

// CheckFree dials rather than listens: a child that is being forked would
// briefly inherit the listener, and keep the port busy after it was closed.
func CheckFree(address string) error {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return nil
	}
	conn.Close()
	return fmt.Errorf("%s is in use", address)
}
