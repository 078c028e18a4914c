package wire

// unlisted limits a service that the settings do not name, so that what is owed to it still reaches a relay.
var unlisted = &ServiceLimits{Concurrency: 1024, MaxBacklog: 1 << 20}

// LimitsOf returns a service's limits.
func (s *Settings) LimitsOf(service string) *ServiceLimits {
	for _, limits := range s.Services {
		if limits.Name == service {
			return limits
		}
	}
	return unlisted
}

// MaxHeardBytes bounds a signal, and a result or a reason that a stage is told.
const MaxHeardBytes = 16 << 10
