package dispatch

import "sluice/internal/transport/wire"

// sharesDefinitions is false at level 4, whose replicas do not tell a home that a service has changed.
func sharesDefinitions(settings *wire.Settings) bool { return settings.Level >= 5 }
