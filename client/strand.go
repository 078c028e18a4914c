package client

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"

	"sluice/api"
)

// A strand is code that runs in sequence: the workflow's function, or one function of [All], with the transactional
// functions that it calls. Its steps, questions and submissions are known by their places in it, which do not depend on
// how goroutines are scheduled. The attempt's lock guards it.
type strand struct {
	path   string
	counts smallMap[[3]string, int]

	// All that its code has been told, as a sum, since reads that overlap are answered in any order.
	// Most workflows never need the sum, so it is worked out late.
	told     [2]uint64
	unsummed []news
}

// news is one thing that code has been told.
type news struct {
	source        [3]string
	value, reason string
	kind          api.Answer_Kind
	status        uint32
}

// count returns how often the strand has come to something, with this time.
func (s *strand) count(what [3]string) int {
	n := s.counts.get(what) + 1
	s.counts.set(what, n)
	return n
}

// place names the strand's next occurrence of something.
func (s *strand) place(what [3]string) string { return s.path + strconv.Itoa(s.count(what)) }

func (s *strand) hear(n news) { s.unsummed = append(withRoom(s.unsummed), n) }

func (s *strand) digest() [2]uint64 {
	for _, n := range s.unsummed {
		n.source[0] = "told of " + n.source[0]
		sum := sha256.Sum256(fmt.Appendf(nil, "%q %d %q %q %d %d", n.source, s.count(n.source), n.value, n.reason, n.kind, n.status))
		s.told[0] += binary.BigEndian.Uint64(sum[:])
		s.told[1] += binary.BigEndian.Uint64(sum[8:])
	}
	s.unsummed = s.unsummed[:0]
	return s.told
}

func (s *strand) fork(n int) []*strand {
	strands, place := make([]*strand, n), s.place([3]string{"all"})
	for i := range strands {
		strands[i] = &strand{path: fmt.Sprintf("%s.%d/", place, i), told: s.digest()}
	}
	return strands
}

func (s *strand) join(strands []*strand) {
	for _, each := range strands {
		s.hear(news{source: [3]string{"all", each.path}, value: fmt.Sprint(each.digest())})
	}
}
