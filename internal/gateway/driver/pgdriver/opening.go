package pgdriver

import (
	"context"
	"sync/atomic"
)

// opening is what the driver knows of getting a session outside its pool, as a lane must.
type opening struct {
	works  atomic.Bool // the last try did
	trying atomic.Bool
}

// CouldRelay implements driver.Timed. Until a session has opened, and after one has not, each call starts a try. Otherwise:
//
//	a gateway's loads are the quickest, but it cannot reach a participant that it has never used     it draws the lane, which then stands still
func (d *Driver) CouldRelay() bool {
	works := d.opening.works.Load()
	if !works && d.opening.trying.CompareAndSwap(false, true) {
		go func() {
			defer d.opening.trying.Store(false)
			d.opening.works.Store(d.tryOpening() == nil)
		}()
	}
	return works && !d.missesAStandby()
}

func (d *Driver) tryOpening() error {
	ctx, cancel := context.WithTimeout(d.background, d.service.Timeout)
	defer cancel()
	conn, err := d.primary.login.connect(ctx, &d.pool.Config().ConnConfig.Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.Ping(ctx) // a pooler lets a client in before it has a session
}
