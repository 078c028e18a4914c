// Package exp flips seven switches within a run, each second, in orthogonal patterns.
package exp

import (
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

var names = strings.Split(os.Getenv("SLUICE_EXP"), ",")

// On reports whether a switch is on in this second.
func On(name string) bool {
	i := slices.Index(names, name)
	s := time.Now().Unix()
	return i >= 0 && (bits.OnesCount(uint(s%8)&uint(i+1))+int(s/8))%2 == 1
}

var mu sync.Mutex
var waits = map[string][]time.Duration{}
var second int64

// Note has the median of each second printed.
func Note(kind string, began time.Time) {
	took := time.Since(began)
	mu.Lock()
	defer mu.Unlock()
	if s := time.Now().Unix(); s != second {
		for kind, all := range waits {
			if slices.Sort(all); len(all) > 0 {
				fmt.Fprintln(os.Stderr, "EXP", second, kind, all[len(all)/2].Microseconds())
			}
			waits[kind] = all[:0]
		}
		second = s
	}
	if began.Unix() == second && began.Nanosecond() > 1e8 {
		waits[kind] = append(waits[kind], took)
	}
}
