package history

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sluice/internal/catalog"
	"sluice/internal/replica/link"
	"sluice/internal/transport/wire"
)

const (
	sendEvery   = 100 * time.Millisecond
	redialAfter = time.Second
	// maxQueuedBytes bounds the details that wait to be encoded, and also those that wait for each replica.
	maxQueuedBytes = 16 << 20
	queuedBatches  = 64
	// closeWait is how long a gateway that stops goes on sending.
	closeWait = 500 * time.Millisecond
)

// Group is the replicas of the orderer or of a home. Package leaderclient has each method's contract.
type Group interface {
	Members() []uint64
	Leader() uint64
	DialHistory(ctx context.Context, id uint64) (*link.Conn, error)
}

// Config is what a Keeper works with.
type Config struct {
	Catalog func() *catalog.Catalog
	// Groups returns the orderer and then the homes, by number, and how many homes are in use.
	Groups func() (groups []Group, inUse uint32)
}

// Keeper is safe for concurrent use.
type Keeper struct {
	config  Config
	wake    chan struct{}
	closing chan struct{}
	stop    context.CancelFunc
	workers sync.WaitGroup
	dropped atomic.Uint64

	mu          sync.Mutex
	queued      []queuedDetail
	queuedBytes int
}

type queuedDetail struct {
	workflow string
	detail   *wire.Detail
	leftOut
}

// Start returns a Keeper, which must be closed.
func Start(config Config) *Keeper {
	ctx, stop := context.WithCancel(context.Background())
	k := &Keeper{config: config, wake: make(chan struct{}, 1), closing: make(chan struct{}), stop: stop}
	k.workers.Go(func() { k.run(ctx) })
	return k
}

// Close sends what is queued, unless that takes long.
func (k *Keeper) Close() {
	close(k.closing)
	defer time.AfterFunc(closeWait, k.stop).Stop()
	k.workers.Wait()
	k.stop()
}

// Dropped counts the details that were left out of a full queue, or could not be sent. Each replica's copy counts.
func (k *Keeper) Dropped() uint64 { return k.dropped.Load() }

// add never blocks. The detail is the Keeper's from now on.
func (k *Keeper) add(q queuedDetail) {
	size := q.detail.SizeVT() + q.size()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.queuedBytes+size > maxQueuedBytes {
		k.dropped.Add(1)
		return
	}
	k.queued, k.queuedBytes = append(k.queued, q), k.queuedBytes+size
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

type replicaName struct {
	group Group
	id    uint64
}

func (k *Keeper) run(ctx context.Context) {
	senders := map[replicaName]*sender{}
	for closing := false; !closing; {
		closing = k.awaitBatch()
		groups, inUse := k.config.Groups()
		for home, batch := range k.takeBatches(min(inUse, uint32(len(groups)-1))) {
			encoded, _ := (&wire.HistoryRequest{Keep: batch}).MarshalVT()
			for _, to := range keepersOf(groups[home]) {
				s := senders[to]
				if s == nil {
					s = &sender{to: to, dropped: &k.dropped, batches: make(chan encodedBatch, queuedBatches)}
					senders[to] = s
					k.workers.Go(func() { s.run(ctx) })
				}
				s.offer(encodedBatch{encoded, len(batch.Details)})
			}
		}
	}
	for _, s := range senders {
		close(s.batches)
	}
}

// awaitBatch returns a while after the first detail has been queued, or when the Keeper is closed.
func (k *Keeper) awaitBatch() (closing bool) {
	select {
	case <-k.wake:
	case <-k.closing:
		return true
	}
	select {
	case <-time.After(sendEvery):
		return false
	case <-k.closing:
		return true
	}
}

// keepersOf spares a group's leader, whose processor and disk bound the whole cluster, unless it is the only replica.
func keepersOf(group Group) (replicas []replicaName) {
	members, leader := group.Members(), group.Leader()
	for _, id := range members {
		if id != leader || len(members) == 1 {
			replicas = append(replicas, replicaName{group, id})
		}
	}
	return replicas
}

// takeBatches empties the queue, and returns its details by home.
func (k *Keeper) takeBatches(homes uint32) map[uint32]*wire.DetailBatch {
	k.mu.Lock()
	queued := k.queued
	k.queued, k.queuedBytes = make([]queuedDetail, 0, len(queued)), 0
	k.mu.Unlock()
	settings, batches := k.config.Catalog().History, map[uint32]*wire.DetailBatch{}
	for _, q := range queued {
		home := wire.HomeOf(q.workflow, homes)
		batch := batches[home]
		if batch == nil {
			batch = &wire.DetailBatch{ExpiresWallMs: time.Now().Add(settings.Retention).UnixMilli(), MaxBytes: settings.MaxBytes}
			batches[home] = batch
		}
		fields := fieldsOfDetail(q.detail)
		fields.leftOut = q.leftOut
		fields.makeValid()
		fields.redact(settings)
		if d := q.detail.Delivery; d != nil && settings.Redact != nil {
			withholdAnswer(d)
			if d.ArgumentsJson != "" {
				d.ArgumentsJson = digestOf(d.ArgumentsJson)
			}
		}
		encoded, _ := q.detail.MarshalVT()
		batch.Workflows, batch.Details = append(batch.Workflows, q.workflow), append(batch.Details, encoded)
	}
	return batches
}

type encodedBatch struct {
	request []byte
	details int
}

// sender writes to one replica, so that a slow or dead one costs only its own copies.
type sender struct {
	to          replicaName
	batches     chan encodedBatch
	queuedBytes atomic.Int64
	dropped     *atomic.Uint64

	conn *link.Conn
}

func (s *sender) offer(b encodedBatch) {
	if s.queuedBytes.Load() > maxQueuedBytes || len(s.batches) == cap(s.batches) {
		s.dropped.Add(uint64(b.details))
		return
	}
	s.queuedBytes.Add(int64(len(b.request)))
	s.batches <- b
}

func (s *sender) run(ctx context.Context) {
	for b := range s.batches {
		if !s.connect(ctx) || s.conn.Write(link.Query, link.Bytes(b.request)) != nil {
			s.dropped.Add(uint64(b.details))
		}
		s.queuedBytes.Add(-int64(len(b.request)))
	}
	if s.conn != nil {
		<-s.conn.Done() // which Close brings about soon. Closing at once could discard what the replica has not read
	}
}

// connect keeps trying until the gateway stops. Details wait meanwhile, as far as the queue has room.
func (s *sender) connect(ctx context.Context) bool {
	if s.conn != nil {
		select {
		case <-s.conn.Done():
			s.conn = nil
		default:
			return true
		}
	}
	for ctx.Err() == nil {
		if conn, err := s.to.group.DialHistory(ctx, s.to.id); err == nil {
			s.conn = conn
			go conn.Drain()
			return true
		}
		select {
		case <-time.After(redialAfter):
		case <-ctx.Done():
		}
	}
	return false
}
