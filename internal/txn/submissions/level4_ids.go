package submissions

import "regexp"

var derivedID = regexp.MustCompile(`/[0-9a-f]{32}$`)

// LooksDerived is how level 4 tells the ids that the SDKs give to children. A program's own id may match too.
func LooksDerived(workflow string) bool { return derivedID.MatchString(workflow) }

// keepsOrigins is false at level 4, whose rows do not say whether their ids are derived.
func (s *Table) keepsOrigins() bool { return s.log.Level() >= 5 }
