// Package dbosapp runs the saga on DBOS Transact and PostgreSQL.
//
// A workflow is started directly, under its own id, which is DBOS's cheapest way. Its
// means of isolation is a partitioned queue that runs one workflow per partition: a
// workflow in each record's partition enqueues the next, and the last runs the saga.
package dbosapp

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"time"

	"github.com/dbos-inc/dbos-transact-golang/dbos"

	"sluice/internal/lab/history"
	"sluice/peers/saga"
)

const (
	connections = 64 // DBOS's default is 20
	// A queue's runner visits its partitions one at a time, so records are spread over several.
	lockQueues = 16
	// lockPoll trades the wait for a free lock against the cost of polling. The default is 1 s.
	lockPoll = 100 * time.Millisecond
	// resultPoll does the same for the result of a queued workflow, and is the default.
	resultPoll = time.Second
)

type app struct {
	worker  *saga.Worker
	root    dbos.Context
	queues  []dbos.Queue
	sources map[string]*dbos.DataSource // by service
}

// Connect launches DBOS in this process, on the PostgreSQL at addr.
func Connect(ctx context.Context, worker *saga.Worker, addr string) (saga.Submit, error) {
	if err := awaitPostgres(ctx, addr); err != nil {
		return nil, err
	}
	root, err := dbos.NewContext(ctx, dbos.Config{
		AppName:     "peers",
		DatabaseURL: fmt.Sprintf("%s&pool_max_conns=%d", urlOf(addr), connections),
		Logger:      slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	})
	if err != nil {
		return nil, err
	}
	a := &app{worker: worker, root: root, sources: map[string]*dbos.DataSource{}}
	for service, pool := range worker.Pools {
		if a.sources[service], err = dbos.NewDataSource(root, pool, dbos.WithDataSourceName(service)); err != nil {
			return nil, err
		}
	}
	dbos.RegisterWorkflow(root, a.run)
	dbos.RegisterWorkflow(root, a.hold)
	for i := 0; worker.Locked && i < lockQueues; i++ {
		queue, err := dbos.RegisterQueue(root, fmt.Sprint("locks-", i), dbos.WithPartitionConcurrency(1), dbos.WithQueueBasePollingInterval(lockPoll))
		if err != nil {
			return nil, err
		}
		a.queues = append(a.queues, queue)
	}
	return a.submit, dbos.Launch(root)
}

func (a *app) submit(ctx context.Context, job saga.Job) (saga.Result, error) {
	handle, err := a.start(a.root, job, dbos.WithWorkflowID(job.ID()))
	if err != nil {
		return saga.Result{}, err
	}
	deadline, _ := ctx.Deadline()
	return handle.GetResult(dbos.WithHandlePollingInterval(resultPoll), dbos.WithHandleTimeout(max(time.Until(deadline), time.Millisecond)))
}

// start queues a job for its next record, or runs it at once if it needs none.
func (a *app) start(ctx dbos.Context, job saga.Job, options ...dbos.WorkflowOption) (dbos.WorkflowHandle[saga.Result], error) {
	if len(job.Locks) == 0 {
		return dbos.RunWorkflow(ctx, a.run, job, options...)
	}
	key := job.Locks[0]
	queue := a.queues[crc32.ChecksumIEEE([]byte(key))%lockQueues]
	return dbos.RunWorkflow(ctx, a.hold, job, append(options, dbos.WithQueue(queue), dbos.WithQueuePartitionKey(key))...)
}

func (a *app) run(ctx dbos.Context, job saga.Job) (saga.Result, error) {
	engine := saga.Engine{Step: func(name string, step saga.Step) (saga.Reply, error) {
		return dbos.RunAsStep(ctx, step, dbos.WithStepName(name))
	}}
	if a.worker.Transactions {
		engine.Transact = func(name string, write saga.Statement) (saga.Reply, error) { return a.transact(ctx, name, write) }
	}
	return a.worker.Run(ctx, engine, job.Index)
}

func (a *app) transact(ctx dbos.Context, name string, write saga.Statement) (saga.Reply, error) {
	return saga.ReplyOf(dbos.RunAsTransaction(ctx, a.sources[write.Database], func(ctx context.Context, tx dbos.Tx) (value int64, err error) {
		err = tx.QueryRow(ctx, write.SQL, write.Arguments...).Scan(&value)
		return value, err
	}, dbos.WithStepName(name)))
}

// hold runs when the first of the job's locks is its own.
func (a *app) hold(ctx dbos.Context, job saga.Job) (saga.Result, error) {
	late, err := dbos.RunAsStep(ctx, func(context.Context) (bool, error) { return time.Now().After(job.GiveUp), nil }, dbos.WithStepName("late"))
	switch job.Locks = job.Locks[1:]; {
	case err != nil:
		return saga.Result{}, err
	case late:
		return saga.Result{Status: history.Failed}, nil
	case len(job.Locks) == 0:
		return a.run(ctx, job)
	}
	next, err := a.start(ctx, job)
	if err != nil {
		return saga.Result{}, err
	}
	return next.GetResult(dbos.WithHandlePollingInterval(resultPoll))
}
