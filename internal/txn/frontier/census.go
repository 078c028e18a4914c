package frontier

// Two resources that overlap start with the same byte, unless one is "". Most collections are only ever claimed in modes
// that commute, or not at all. So to know the modes under each first byte spares most questions a lookup.

// modes has a bit for each.
type modes uint8

// conflicting is conflicts as bits.
var conflicting = func() (all [len(conflicts)]modes) {
	for asked, claimed := range conflicts {
		for _, mode := range claimed {
			all[asked] |= 1 << mode
		}
	}
	return all
}()

// A census has so many classes of first bytes, and then one for "".
const classes = 32

type census struct {
	claims [classes + 1][len(conflicts)]int32
	live   [classes + 1]modes
}

func classOf(resource string) uint8 {
	if resource == "" {
		return classes
	}
	return resource[0] % classes
}

func (s *census) count(class uint8, mode Mode, n int32) {
	if s.claims[class][mode] += n; s.claims[class][mode] > 0 {
		s.live[class] |= 1 << mode
	} else {
		s.live[class] &^= 1 << mode
	}
}

// near returns at least the modes of the claims that overlap a resource.
func (s *census) near(resource string) modes {
	if resource == "" {
		return ^modes(0)
	}
	return s.live[resource[0]%classes] | s.live[classes]
}
