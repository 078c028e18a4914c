package node

import (
	"sluice/internal/catalog"
	"sluice/internal/gateway"
	"sluice/internal/gateway/driver"
)

// Throwaway is what package throwaway adds to a gateway. A cluster is a test's only if its first gateway had one.
type Throwaway struct {
	Wrap   func(*catalog.Service, driver.Driver) (driver.Driver, error)
	Joined chan<- *gateway.Gateway
}

type opener = func(*catalog.Catalog) (map[string]driver.Driver, error)

func (t *Throwaway) wrapping(open opener) opener {
	if t == nil {
		return open
	}
	return func(c *catalog.Catalog) (map[string]driver.Driver, error) {
		drivers, err := open(c)
		for name, d := range drivers {
			wrapped, err := t.Wrap(c.Services[name], d)
			if err != nil {
				return nil, err
			}
			drivers[name] = wrapped
		}
		return drivers, err
	}
}
