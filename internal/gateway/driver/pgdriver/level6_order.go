package pgdriver

import (
	"slices"

	"sluice/internal/gateway/driver"
)

// Gateways of level 6 know neither late_first nor the name early.LastWrites.

// ordersByReads reports whether a preparation may ask for those.
func ordersByReads(pass driver.Pass) bool { return !pass.AtLevel6 }

// sealsNameAbsentRows reports whether every gateway tells the log of the table in which a promise has found no row.
func sealsNameAbsentRows(pass driver.Pass) bool { return !pass.AtLevel6 }

// mayGoLastUnnamed reports whether early writes that were prepared at level 6 may alone lock a table that they have read.
func mayGoLastUnnamed(steps []driver.Step) bool { return slices.ContainsFunc(steps, locksTables) }
