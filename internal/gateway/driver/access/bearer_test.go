package access

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"sluice/internal/catalog"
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
			p.Answered(Request{}, token, status)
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

func TestOneEndpointsRejectionsLeaveTheOthersAToken(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		for range 1000 {
			use(401)
			time.Sleep(100 * time.Millisecond)
		}
		if got := use(200); got != fmt.Sprint(p.asked.Load()) {
			t.Errorf("got %q", got)
		}
	})
}

func TestTheFirstRequestAfterALullHasTheFilesNewToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := new(catalog.Service)
		service.HTTP.Access.TokenFile = filepath.Join(t.TempDir(), "token")
		b := NewBearer(service)
		for _, text := range []string{"first", "second"} {
			if err := os.WriteFile(service.HTTP.Access.TokenFile, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			if token, err := b.Token(t.Context(), time.Now().Add(time.Minute)); err != nil || token.text != text {
				t.Errorf("got %v and %v, want %s", token, err, text)
			}
		}
	})
}

func TestATokenWithNoSecondsLeftIsTakenOnlyIfItOutlivesThatSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for want, ends := range map[string]time.Duration{"next": 900 * time.Millisecond, "present": time.Hour} {
			began := time.Now()
			token, err := fromGrant(func() (*oauth2.Token, error) {
				if time.Since(began) > ends {
					return &oauth2.Token{AccessToken: "next", Expiry: time.Now().Add(time.Hour)}, nil
				}
				return (&oauth2.Token{AccessToken: "present"}).WithExtra(map[string]any{"expires_in": 0.0}), nil
			}, time.Second)
			if err != nil || token.text != want || token.renewAt.IsZero() {
				t.Errorf("got %+v and %v, want %s", token, err, want)
			}
		}
	})
}

func TestOneRejectionLeavesTheOthersATokenThatCannotBeRenewed(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		use(200)
		p.down.Store(true)
		use(401)
		if got := use(200); got != "1" || p.asked.Load() != 2 {
			t.Errorf("got %q, after %d renewals", got, p.asked.Load())
		}
	})
}

func TestA401ThatNoTokenMendsLeavesTheQuotaToOthers(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		for range 40 * 60 {
			use(401)
			time.Sleep(time.Second)
		}
		token, _ := p.Token(context.Background(), time.Now().Add(time.Second))
		spent := p.asked.Load()
		time.Sleep(maxPause)
		p.Answered(Request{Endpoint: new(catalog.Request)}, token, 401)
		if got := use(200); spent > 20 || got != fmt.Sprint(spent+1) {
			t.Errorf("%d renewals in 40 minutes, and token %s after another request's 401", spent, got)
		}
	})
}

// The first 401's request was finished by another gateway.
func TestAnOld401DoesNotDelayTheRenewalOfARevokedToken(t *testing.T) {
	withProvider(t, func(p *provider, use func(int) string) {
		use(401)
		for range 3 * 60 {
			time.Sleep(time.Minute)
			token, _ := p.Token(context.Background(), time.Now().Add(time.Second))
			p.Answered(Request{Endpoint: new(catalog.Request)}, token, 200)
		}
		if revoked := use(401); use(200) == revoked {
			t.Errorf("token %s is used again", revoked)
		}
	})
}
