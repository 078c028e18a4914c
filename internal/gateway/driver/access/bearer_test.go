package access

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// provider takes 100 ms for a token of an hour.
type provider struct {
	*Bearer
	asked atomic.Int32
	down  atomic.Bool
}

func withProvider(t *testing.T, test func(p *provider, use func(status int) string)) {
	synctest.Test(t, func(t *testing.T) {
		p := &provider{}
		p.Bearer = &Bearer{maxPause: maxPause, fetch: func() (*Token, error) {
			n := p.asked.Add(1)
			time.Sleep(100 * time.Millisecond)
			if p.down.Load() {
				return nil, errors.New("down")
			}
			return &Token{Header: fmt.Sprint(n), renewAt: time.Now().Add(45 * time.Minute), expires: time.Now().Add(time.Hour)}, nil
		}}
		test(p, func(status int) string {
			token, err := p.Token(t.Context(), time.Now().Add(time.Second))
			if err != nil {
				return err.Error()
			}
			time.Sleep(10 * time.Millisecond)
			p.Answered(token, status)
			return token.Header
		})
		time.Sleep(time.Second)
	})
}

func TestManyRejectionsOfOneTokenRenewItOnce(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		for _, status := range []int{200, 401, 200} {
			var requests sync.WaitGroup
			for range 100 {
				requests.Go(func() { use(status) })
			}
			requests.Wait()
		}
		if got := use(200); got != "2" || p.asked.Load() != 2 {
			t.Errorf("the token is %q, after %d renewals", got, p.asked.Load())
		}
	})
}

func TestATokenIsUsedUntilItExpiresThoughItsRenewalFails(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		began := time.Now()
		use(200)
		p.down.Store(true)
		for use(200) == "1" {
			time.Sleep(time.Second)
		}
		if lasted := time.Since(began).Round(time.Minute); lasted != time.Hour || use(200) != "down" || p.asked.Load() > 25 {
			t.Errorf("it lasted %v, with %d renewals, and then: %s", lasted, p.asked.Load(), use(200))
		}
		p.down.Store(false)
		time.Sleep(maxPause + time.Second)
		if got := use(200); got != fmt.Sprint(p.asked.Load()) {
			t.Errorf("after the outage: %s", got)
		}
	})
}

func TestAServiceThatRejectsEveryTokenDrawsFewRenewals(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		for range 6000 {
			use(401)
			time.Sleep(100 * time.Millisecond)
		}
		if n := p.asked.Load(); n < 10 || n > 16 {
			t.Errorf("there were %d renewals in ten minutes", n)
		}
	})
}

func TestARequestKeepsMostOfItsTime(t *testing.T) {
	withProvider(t, func(p *provider, _ func(int) string) {
		began := time.Now()
		if _, err := p.Token(context.Background(), began.Add(200*time.Millisecond)); err == nil || time.Since(began) != 50*time.Millisecond {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
