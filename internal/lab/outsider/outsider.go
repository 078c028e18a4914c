package outsider

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/internal/lab/postgres"
	"sluice/internal/lab/stub"
	"sluice/internal/lab/workload"
)

// databasePatience is how long an outsider waits for PostgreSQL, a row lock included.
const databasePatience = 10 * time.Second

// Options describes the outsiders of one run.
type Options struct {
	Workload  *workload.Workload
	Seed      uint64
	Start     time.Time         // of the load
	Stubs     map[string]string // the URL of each, by its name
	Databases map[string]postgres.Hosts
	Dir       string // the run directory
}

type player struct {
	Options
	log   *history.OutsiderLog
	pools map[string]*pgxpool.Pool // by service
	web   *http.Client
}

// Run makes each change at its scheduled time, however slow the earlier ones are. It
// returns once every change has been answered or given up. No change is sent twice.
func Run(ctx context.Context, options Options) (err error) {
	if len(options.Workload.Outsiders) == 0 {
		return nil
	}
	p := player{Options: options, pools: map[string]*pgxpool.Pool{}, web: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}}
	defer p.web.CloseIdleConnections()
	for service, hosts := range p.Databases {
		// Connections to a frozen primary must leave room for those to its standby.
		if p.pools[service], err = pgxpool.New(ctx, hosts.WritableURL()+"&application_name=outsider&pool_max_conns=100"); err != nil {
			return err
		}
		defer func() { go p.pools[service].Close() }() // which waits a long time for a frozen primary
	}
	if p.log, err = history.CreateOutsiderLog(p.Dir); err != nil {
		return err
	}
	var open sync.WaitGroup
	for outsider := range p.Workload.Outsiders {
		open.Go(func() { p.play(ctx, outsider, &open) })
	}
	open.Wait()
	return errors.Join(context.Cause(ctx), p.log.Close())
}

func (p *player) play(ctx context.Context, outsider int, open *sync.WaitGroup) {
	verb := history.ParseVerb(string(p.Workload.Outsiders[outsider].Verb))
	for scheduled := range p.Workload.OutsideChanges(p.Seed, outsider) {
		if cluster.Sleep(ctx, time.Until(p.Start.Add(scheduled.At))) != nil {
			return
		}
		change := history.Change{
			ID:   history.ChangeID{Outsider: uint32(outsider), Index: scheduled.Index},
			Step: history.Step{Verb: verb, Key: scheduled.Key, Amount: scheduled.Qty},
		}
		open.Go(func() { p.make(ctx, change) })
	}
}

func (p *player) make(ctx context.Context, change history.Change) {
	send := p.enter
	if p.Workload.InPostgres(change.Verb.Service()) {
		send = p.update
	}
	var err error
	change.Sent = history.Now()
	change.Value, change.Refused, err = send(ctx, change)
	change.Answered, change.Unanswered = history.Now(), err != nil
	_ = p.log.Change(change) // The log keeps its first error for Close.
}

func (p *player) update(ctx context.Context, change history.Change) (left int64, refused bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, databasePatience)
	defer cancel()
	return postgres.Apply(ctx, p.pools[change.Verb.Service()], change)
}

func (p *player) enter(ctx context.Context, change history.Change) (left int64, refused bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stub.Timeout(p.Workload.Services[workload.Ledger].Latency.High))
	defer cancel()
	body := strings.NewReader(fmt.Sprintf(`{"account":%q,"amount":%d,"memo":%q}`, change.Key, change.Signed(), change.ID))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.Stubs[workload.Ledger]+"/entries", body)
	if err != nil {
		return 0, false, err
	}
	response, err := p.web.Do(request)
	if err != nil {
		return 0, false, err
	}
	defer response.Body.Close()
	refused = response.StatusCode == http.StatusPaymentRequired
	if !refused && response.StatusCode != http.StatusOK {
		return 0, false, errors.New(response.Status)
	}
	var account struct{ Balance int64 }
	err = json.NewDecoder(response.Body).Decode(&account)
	return account.Balance, refused, err
}
