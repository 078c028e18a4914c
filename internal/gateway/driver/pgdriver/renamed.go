package pgdriver

import (
	"context"
	"time"

	"sluice/internal/gateway/driver"
)

var _ driver.Renamable = (*Driver)(nil)

// named reads the rows that a database has kept under one name of its service.
type named struct {
	*Driver
	name string
}

// Formerly implements driver.Renamable.
func (d *Driver) Formerly(name string) driver.Replicated { return named{d, name} }

func (d *Driver) underOwnName() named { return named{d, d.service.Name} }

// Progress implements driver.Replicated.
func (d *Driver) Progress(ctx context.Context, deadline time.Time) (map[string]driver.Progress, driver.Answer) {
	return d.underOwnName().Progress(ctx, deadline)
}

// Applied implements driver.Replicated.
func (d *Driver) Applied(ctx context.Context, deadline time.Time, lane string, numbers []uint64) (map[uint64]bool, driver.Answer) {
	return d.underOwnName().Applied(ctx, deadline, lane, numbers)
}
