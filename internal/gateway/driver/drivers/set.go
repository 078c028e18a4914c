package drivers

import (
	"maps"
	"slices"
	"sync"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver"
)

// closeSlack is how much longer than its service's time-out a replaced driver is kept,
// for a request that had chosen it and was still waiting for its turn.
const closeSlack = time.Minute

// Set keeps a driver for each service of a catalog that changes. The zero value is empty and ready.
type Set struct {
	// Workers, if set, is the driver of every hosted service.
	Workers driver.Driver

	mu       sync.Mutex
	current  map[string]opened // by service
	replaced map[Driver]*time.Timer
	closing  sync.WaitGroup
}

type opened struct {
	Driver
	service *catalog.Service
}

// Open returns the drivers of a catalog's services, by name. A service that has not changed since
// the last call keeps its driver, and with it its connections. After an error, call only Close.
func (s *Set) Open(c *catalog.Catalog) (map[string]driver.Driver, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current == nil {
		s.current, s.replaced = map[string]opened{}, map[Driver]*time.Timer{}
	}
	for name, old := range s.current {
		if now := c.Services[name]; now == nil || now.Definition != old.service.Definition {
			delete(s.current, name)
			if d, ok := old.Driver.(interface{ Replaced() }); ok {
				d.Replaced()
			}
			s.replaced[old.Driver] = time.AfterFunc(old.service.Timeout+closeSlack, func() { s.closeReplaced(old.Driver) })
		}
	}
	drivers := map[string]driver.Driver{}
	for name, service := range c.Services {
		if service.Driver == catalog.DriverWorker && s.Workers != nil {
			drivers[name] = s.Workers
			continue
		}
		if s.current[name].Driver == nil {
			d, err := Open(service)
			if err != nil {
				return nil, err
			}
			s.current[name] = opened{d, service}
		}
		drivers[name] = s.current[name].Driver
	}
	return drivers, nil
}

// Obstacles says what keeps the drivers from their services, as far as only an operator can change that.
func (s *Set) Obstacles() (obstacles []string) {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.current)) {
		if d, ok := s.current[name].Driver.(driver.Obstructed); ok {
			obstacles = append(obstacles, d.Obstacle())
		}
	}
	return slices.DeleteFunc(obstacles, func(obstacle string) bool { return obstacle == "" })
}

// closeReplaced does not wait with the lock, since a driver's server may take seconds to exit.
func (s *Set) closeReplaced(d Driver) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.replaced[d] != nil {
		delete(s.replaced, d)
		s.closing.Go(d.Close)
	}
}

// Close closes every driver.
func (s *Set) Close() {
	defer s.closing.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.current {
		s.closing.Go(d.Close)
	}
	for d, timer := range s.replaced {
		timer.Stop()
		s.closing.Go(d.Close)
	}
	s.current, s.replaced = nil, nil
}
