package relay

import "testing"

func idle() bool { return false }

func TestBatchesRunOnceAndInOrder(t *testing.T) {
	next := 0
	r := New(func(n int) {
		if n != next {
			t.Errorf("ran %d in place of %d", n, next)
		}
		next++
	}, idle)
	for n := range 20_000 {
		switch {
		case n%1009 == 0:
			if r.Do(n); next != n+1 {
				t.Fatalf("after Do(%d), %d have run", n, next)
			}
		case n%701 == 0:
			if r.Await(r.Give(n)); next != n+1 {
				t.Fatalf("after Await(%d), %d have run", n, next)
			}
		default:
			r.Give(n)
		}
	}
}

func TestAPanicOfTheSecondThreadReachesTheOwner(t *testing.T) {
	running := make(chan struct{})
	r := New(func(int) { close(running); panic("disk") }, idle)
	defer func() {
		if failure := recover(); failure != "disk" {
			t.Errorf("recovered %v", failure)
		}
	}()
	number := r.Give(0)
	<-running
	r.Await(number)
}
