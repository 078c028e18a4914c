package table

import (
	"strings"
	"testing"
)

// An index uses the low bits of a hash, and its shards the high ones.
func TestEveryByteOfANameChangesBothHalvesOfItsHash(t *testing.T) {
	for size := range 70 {
		name := strings.Repeat("a", size)
		others := []string{name + "\x00", name + "a"}
		for i := range size {
			others = append(others, name[:i]+"b"+name[i+1:])
		}
		for _, other := range others {
			if differ := HashName(name) ^ HashName(other); uint32(differ) == 0 || differ>>32 == 0 {
				t.Errorf("%q and %q differ only by %x", name, other, differ)
			}
		}
	}
}
