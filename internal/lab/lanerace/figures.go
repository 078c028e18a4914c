package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sluice/internal/transport/wire"
)

// figures is what one race has measured. A nil one measures nothing.
type figures struct {
	waits    []time.Duration // from an intent to its verdict
	accepted int
	cpu      time.Duration

	// By row. A turn is the time from one overwrite's end to that of the next, if that was waiting.
	lastTurns map[string]time.Time
	turns     map[string][]time.Duration
}

func (m *figures) note(f *flow, v *wire.Verdict) {
	if m == nil {
		return
	}
	if m.waits = append(m.waits, time.Since(f.sent)); v.Kind == wire.Verdict_ACCEPTED {
		m.accepted++
	}
}

func (m *figures) noteTurn(row string, nextWaits bool) {
	if m == nil {
		return
	}
	if last, ok := m.lastTurns[row]; ok {
		m.turns[row] = append(m.turns[row], time.Since(last))
	}
	if delete(m.lastTurns, row); nextWaits {
		m.lastTurns[row] = time.Now()
	}
}

func (m *figures) String() string {
	if len(m.waits) == 0 {
		return "no verdict came"
	}
	slices.Sort(m.waits)
	count := float64(len(m.waits))
	wait := func(share float64) float64 { return m.waits[int(share*count)].Seconds() * 1e3 }
	line := fmt.Sprintf("%6.0f verdicts a second, %.1f%% accepted; wait p50 %5.1f p99 %5.1f ms; %3.0f µs of this process's CPU each",
		count/length.Seconds(), 100*float64(m.accepted)/count, wait(0.5), wait(0.99), m.cpu.Seconds()*1e6/count)
	if len(m.turns) == 0 {
		return line
	}
	busiest := slices.MaxFunc(slices.Collect(maps.Values(m.turns)), func(a, b []time.Duration) int { return cmp.Compare(len(a), len(b)) })
	var sum time.Duration
	for _, turn := range busiest {
		sum += turn
	}
	return line + fmt.Sprintf("; the busiest row's turn %.1f ms, in %d", sum.Seconds()*1e3/float64(len(busiest)), len(busiest))
}
