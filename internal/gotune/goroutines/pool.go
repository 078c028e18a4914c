// Package goroutines reuses goroutines, and so their stacks, for the tasks of a gateway or a worker.
package goroutines

import "sync"

// maxIdle bounds the goroutines that are kept. It is well above the swing in the number of tasks under a steady load.
const maxIdle = 512

// Pool runs each task on a goroutine that an earlier one has finished with, if there is one.
//
// A request's goroutine outgrows its first stack on its way to a socket. Go then copies the stack,
// and frees the larger one when the goroutine ends. That was 4% of a gateway's CPU.
type Pool struct {
	mu     sync.Mutex
	idle   []chan func() // the last to finish is the first to be used, while its stack is in the processor's cache
	closed bool
}

// Go does not block.
func (p *Pool) Go(task func()) {
	if next := p.take(); next != nil {
		next <- task
		return
	}
	go p.serve(task)
}

// Close ends the idle goroutines, and each of the others with its task. Tasks still start afterwards.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, next := range p.idle {
		close(next)
	}
	p.idle, p.closed = nil, true
}

func (p *Pool) serve(task func()) {
	next := make(chan func(), 1)
	for ; task != nil; task = <-next {
		task()
		if !p.keep(next) {
			return
		}
	}
}

func (p *Pool) take() chan func() {
	p.mu.Lock()
	defer p.mu.Unlock()
	last := len(p.idle) - 1
	if last < 0 {
		return nil
	}
	next := p.idle[last]
	p.idle = p.idle[:last]
	return next
}

func (p *Pool) keep(next chan func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.idle) >= maxIdle {
		return false
	}
	p.idle = append(p.idle, next)
	return true
}
