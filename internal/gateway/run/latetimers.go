package run

import (
	"slices"
	"sync"
	"time"
)

// lateTimers spares an attempt a timer for each of its calls, of which nearly none fires. Until the first
// of them could be due it has one timer, and a list of the calls in flight. Its zero value is ready for use.
type lateTimers struct {
	mu      sync.Mutex
	alarm   *time.Timer
	alarmAt time.Time
	rung    bool
	unset   []*lateTimer
}

type lateTimer struct {
	due   time.Time
	fire  func()
	timer *time.Timer // nil while it is unset
}

// AfterFunc is time.AfterFunc for what is unlikely to be needed. stop is called once, and is as time.Timer's.
func (t *Attempt) AfterFunc(wait time.Duration, fire func()) (stop func() bool) {
	return t.timers.afterFunc(wait, t.timeout/4, fire)
}

// StopTimers may be called once the attempt is no longer served. Those of its calls in flight still fire.
func (t *Attempt) StopTimers() { t.timers.ring() }

// afterFunc takes the shortest wait that is usual.
func (l *lateTimers) afterFunc(wait, usual time.Duration, fire func()) (stop func() bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	if l.alarm == nil && !l.rung {
		l.alarm, l.alarmAt = time.AfterFunc(usual, l.ring), now.Add(usual)
	}
	due := now.Add(wait)
	if l.rung || due.Before(l.alarmAt) {
		return time.AfterFunc(wait, fire).Stop
	}
	late := &lateTimer{due: due, fire: fire}
	l.unset = append(l.unset, late)
	return func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unset = slices.DeleteFunc(l.unset, func(other *lateTimer) bool { return other == late })
		return late.timer == nil || late.timer.Stop()
	}
}

func (l *lateTimers) ring() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.alarm != nil {
		l.alarm.Stop()
	}
	for _, late := range l.unset {
		late.timer = time.AfterFunc(time.Until(late.due), late.fire)
	}
	l.rung, l.unset = true, nil
}
