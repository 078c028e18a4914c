package admission

import (
	"strconv"
	"testing"
	"time"
)

// keepTaking is a worker with slots for all of the model's backlog. Each Take, and each refusal's Release, is a trip.
func (m *model) keepTaking() {
	m.controllers[0].Take(func(most int) {
		m.queue = append(m.queue, trip{0.01, func() {
			if most == 0 {
				most = 1024
			}
			for ; most > 0 && m.backlog > 0; most-- {
				m.backlog--
				m.beginSubmitted()
			}
			m.keepTaking()
		}})
	})
}

func (m *model) beginSubmitted() {
	m.controllers[0].BeginSubmitted(m.now, strconv.Itoa(m.random.Int()), func(hint time.Duration) {
		if hint != 0 {
			m.tally().refusals++
			m.queue = append(m.queue, trip{0.1, func() { m.after(min(hint, 2*second), func() { m.backlog++ }) }})
			return
		}
		m.open[0]++
		m.tally().submitted++
		m.step(0, m.pauses)
	})
}

// submitting is a model in which twice the capacity is submitted for 30 s, and otherwise half of it.
func submitting(workers int, direct float64) *model {
	m := newModel(steady(direct))
	m.maxWait, m.workers, m.submitted = 10*second, workers, surge(2, 15*second, 45*second)
	return m
}

func TestABacklogOfSubmittedWorkflowsStaysInTheLog(t *testing.T) {
	for _, workers := range []int{1, 20} {
		t.Run(strconv.Itoa(workers)+" workers", func(t *testing.T) {
			t.Parallel()
			m := submitting(workers, 1e-6)
			m.length = 140 * second
			m.run(1)
			if share, all := m.share(25, 80), m.over(0, 140); share < 0.9 || all.refusals > 0 {
				t.Errorf("committed %.2f of the capacity, with %d refusals", share, all.refusals)
			}
			if limit := m.controllers[0].Limit(); limit != 0 || m.backlog > 100 {
				t.Errorf("at the end the limit is %d, and the backlog %d", limit, m.backlog)
			}
		})
	}
}

func TestDirectAndSubmittedWorkflowsShareAnOverloadedGateway(t *testing.T) {
	t.Parallel()
	m := submitting(20, 2)
	m.length = 45 * second
	m.run(1)
	late := m.over(25, 45)
	if share := float64(late.submitted) / float64(late.committed); share < 0.4 || share > 0.6 {
		t.Errorf("submitted workflows had %.2f of the admissions", share)
	}
}

func TestASubmittedWorkflowIsSentBackBeforeItsGrantCanExpire(t *testing.T) {
	c, now := new(Controller), time.Duration(0)
	for ; c.Limit() == 0; now += TickEvery {
		c.Observe(now, ms+now/10)
		c.Tick(now, 1000)
	}
	for i := range 1000 {
		c.BeginSubmitted(now, strconv.Itoa(i), func(time.Duration) {})
	}
	for end := now + maxHint; now <= end; now += TickEvery {
		c.Tick(now, 1000)
	}
	if c.Waiting() > 0 {
		t.Errorf("%d Begins have waited for over %v", c.Waiting(), maxHint)
	}
}
