package drivers

import (
	"testing"
	"time"
)

type slowToClose struct {
	Driver
	begun, end chan struct{}
}

func (s slowToClose) Close() {
	close(s.begun)
	<-s.end
}

func TestADriverThatIsSlowToCloseHoldsUpNobody(t *testing.T) {
	d := slowToClose{begun: make(chan struct{}), end: make(chan struct{})}
	s := &Set{replaced: map[Driver]*time.Timer{d: time.NewTimer(time.Hour)}}
	defer s.Close()
	defer close(d.end)
	go s.closeReplaced(d)
	<-d.begun
	answered := make(chan []string, 1)
	go func() { answered <- s.Obstacles() }()
	select {
	case <-answered:
	case <-time.After(time.Minute):
		t.Error("the set does not answer")
	}
}
