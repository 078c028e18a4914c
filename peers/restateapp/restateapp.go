// Package restateapp runs the saga on Restate.
//
// A workflow is an invocation of a service, with an idempotency key, as in Restate's
// guide to sagas. Its means of isolation is the virtual object, which runs one handler
// per key at a time: each record's object calls the next, and the last runs the saga.
package restateapp

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	restate "github.com/restatedev/sdk-go"
	"github.com/restatedev/sdk-go/ingress"
	"github.com/restatedev/sdk-go/server"

	"sluice/internal/lab/cluster"
	"sluice/internal/lab/history"
	"sluice/peers/saga"
)

type app struct {
	worker *saga.Worker
	client *ingress.Client
}

// Connect serves the handlers from this process, and registers them with the Restate
// server whose ingress is at addr.
func Connect(ctx context.Context, worker *saga.Worker, addr string) (saga.Submit, error) {
	a := &app{worker: worker, client: ingress.NewClient("http://"+addr, ingress.WithHttpClient(saga.NewHTTPClient(true)))}
	url, err := a.serve()
	if err != nil {
		return nil, err
	}
	admin := "http://" + adminAddr(addr)
	if err := cluster.AwaitHTTP(ctx, admin+"/health"); err != nil {
		return nil, err
	}
	if err := register(admin, url); err != nil {
		return nil, err
	}
	return a.submit, a.awaitPartitions(ctx)
}

func (a *app) serve() (url string, err error) {
	handler, err := server.NewRestate().
		WithLogger(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}), true).
		Bind(restate.NewService("Saga").
			Handler("run", restate.NewServiceHandler(a.run)).
			Handler("ping", restate.NewServiceHandler(func(restate.Context, bool) (bool, error) { return true, nil }))).
		Bind(restate.NewObject("Record").Handler("hold", restate.NewObjectHandler(a.hold))).
		Handler()
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	endpoint := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	endpoint.Protocols.SetUnencryptedHTTP2(true)
	go func() { panic(endpoint.Serve(listener)) }() // It serves until the process exits.
	return "http://" + listener.Addr().String(), nil
}

func register(admin, url string) error {
	response, err := http.Post(admin+"/deployments", "application/json", strings.NewReader(fmt.Sprintf(`{"uri":%q}`, url)))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		body, _ := io.ReadAll(response.Body)
		return fmt.Errorf("register the handlers: %s: %s", response.Status, body)
	}
	return nil
}

// awaitPartitions makes enough calls to reach every partition, so that the load
// does not begin while one is still electing its leader.
func (a *app) awaitPartitions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for answered := 0; answered < 10*partitions; {
		_, err := ingress.Service[bool, bool](a.client, "Saga", "ping").Request(ctx, true)
		if err == nil {
			answered++
		} else if cluster.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
	return nil
}

func (a *app) submit(ctx context.Context, job saga.Job) (saga.Result, error) {
	first := ingress.Service[saga.Job, saga.Result](a.client, "Saga", "run")
	if len(job.Locks) > 0 {
		first = ingress.Object[saga.Job, saga.Result](a.client, "Record", nextObject(job), "hold")
	}
	return first.Request(ctx, job, restate.WithIdempotencyKey(job.ID()))
}

func (a *app) run(ctx restate.Context, job saga.Job) (saga.Result, error) {
	return a.worker.Run(ctx, saga.Engine{Step: func(name string, step saga.Step) (saga.Reply, error) {
		return restate.Run(ctx, func(ctx restate.RunContext) (saga.Reply, error) { return step(ctx) }, restate.WithName(name))
	}}, job.Index)
}

// hold runs when the first of the job's locks is its own.
func (a *app) hold(ctx restate.ObjectContext, job saga.Job) (saga.Result, error) {
	late, err := restate.Run(ctx, func(restate.RunContext) (bool, error) { return time.Now().After(job.GiveUp), nil })
	switch job.Locks = job.Locks[1:]; {
	case err != nil:
		return saga.Result{}, err
	case late:
		return saga.Result{Status: history.Failed}, nil
	case len(job.Locks) == 0:
		return a.run(ctx, job)
	}
	return restate.Object[saga.Result](ctx, "Record", nextObject(job), "hold").Request(job)
}

// nextObject is the key of the job's next record. The SDK's client does not escape a slash.
func nextObject(job saga.Job) string { return strings.ReplaceAll(job.Locks[0], "/", ":") }
