package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"sluice/internal/catalog"
	"sluice/internal/gateway/apiserver/console"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/lab/cluster"
)

// DevOptions describes a cluster for development.
type DevOptions struct {
	Binary string // the sluice executable
	Listen string // the first gateway's address
	// At most one of these three is set. With none, the cluster has no tools until a worker declares some.
	Config    string // the runtime's configuration file
	Tidewater bool   // start stub services, and take their configuration
	Records   string // the URL of a PostgreSQL database for the collections, which are otherwise embedded
	// Data is the directory that keeps the cluster from one start to the next. With Config
	// or Tidewater the default is a temporary one, and otherwise it is below DefaultDevData.
	Data string
	Out  io.Writer
	// NoBrowser keeps it from opening the console, as it does when Out is a terminal.
	NoBrowser bool
}

const devExample = `The tools are Tidewater's, on stub services. The records stock/N and the accounts
customer/N start at 1000. This runs one workflow, whose Commit says how many calls it made:

  curl http://%[1]s/v1/Begin  -d '{"workflow":"order-1","attempt":1}'
  curl http://%[1]s/v1/Call   -d '{"workflow":"order-1","attempt":1,"tool":"reserve","arguments":{"key":"stock/1","qty":2}}'
  curl http://%[1]s/v1/Call   -d '{"workflow":"order-1","attempt":1,"tool":"charge","arguments":{"account":"customer/1","amount":20,"memo":"order-1"}}'
  curl http://%[1]s/v1/Commit -d '{"workflow":"order-1","attempt":1,"calls":2}'

`

// DefaultDevData is where `sluice dev` keeps its data, in the working directory.
const DefaultDevData = ".sluice"

// recordsVariable brings the database's URL to the gateways, so that its password is in no file and not in the log.
const recordsVariable = "SLUICE_RECORDS"

// checkConfig finds the mistakes of which a gateway would die. A cluster that has its disks already may have an older release's file.
func (o DevOptions) checkConfig() error {
	c, err := catalog.Load(o.Config)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(o.Data, "disks")); o.Data != "" && err == nil {
		return nil
	}
	return c.CheckStated(o.Config)
}

// Dev keeps a cluster up until ctx ends.
func Dev(ctx context.Context, options DevOptions) (err error) {
	switch {
	case options.Config != "":
		err = options.checkConfig()
	case options.Tidewater && options.Data != "":
		err = errors.New("--data cannot go with --tidewater, whose stub services keep nothing")
	case !options.Tidewater:
		err = options.writeConfig(ctx)
	}
	if err == nil {
		err = withDemoWorkload(ctx, options.Binary, options.Out, func(r *run) error { return r.serve(ctx, options) })
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// writeConfig gives a cluster that has no configuration file its directory, and the little that it needs of one.
func (o *DevOptions) writeConfig(ctx context.Context) error {
	text, name := "# `sluice dev` wrote this file. Workers declare the tools and the collections.\n", "embedded"
	if o.Records != "" {
		text += "[runtime]\nrecords = \"${" + recordsVariable + "}\"\n"
		var err error
		if name, err = checkDatabase(ctx, text, o.Records); err != nil {
			return fmt.Errorf("--records: %w", err)
		}
	}
	o.Data = cmp.Or(o.Data, filepath.Join(DefaultDevData, name))
	o.Config = filepath.Join(o.Data, "sluice.toml")
	if earlier, err := os.ReadFile(o.Config); err == nil {
		if strings.Contains(string(earlier), recordsVariable) != (o.Records != "") {
			return fmt.Errorf("the cluster in %s keeps its records elsewhere: give --records as when it was first started, or another --data", o.Data)
		}
		return nil
	}
	if err := os.MkdirAll(o.Data, 0o700); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(o.Data, ".gitignore"), []byte("*\n"), 0o644), os.WriteFile(o.Config, []byte(text), 0o644))
}

// checkDatabase returns a name for the directory of a database's cluster, which must never be used with another database.
func checkDatabase(ctx context.Context, config, address string) (name string, err error) {
	parsed, err := url.Parse(address)
	if err != nil || !strings.HasPrefix(parsed.Scheme, "postgres") {
		return "", errors.New("must be a postgres:// URL")
	}
	if err := os.Setenv(recordsVariable, address); err != nil {
		return "", err
	}
	c, err := catalog.Parse("the configuration", []byte(config))
	if err != nil {
		return "", err
	}
	if mistakes := drivers.Check(ctx, c); len(mistakes) > 0 {
		return "", errors.New(strings.Join(mistakes, "; "))
	}
	return fmt.Sprintf("postgres-%.4x", sha256.Sum256([]byte(parsed.Host+parsed.Path))), nil
}

func (r *run) serve(ctx context.Context, options DevOptions) (err error) {
	dir := cmp.Or(options.Data, r.dir)
	logs := filepath.Join(dir, "logs")
	if r.group, ctx, err = cluster.NewGroup(ctx, r.Binary, logs); err != nil {
		return err
	}
	defer r.group.Close()
	config := options.Config
	if options.Tidewater {
		if config, err = r.startStubs(ctx); err != nil {
			return err
		}
	}
	r.cluster, err = cluster.Start(ctx, r.group, cluster.Options{Dir: filepath.Join(dir, "disks"), Config: config, Gateways: 2, GatewayAddr: options.Listen, Details: true, Dev: true})
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}

	gateways := r.cluster.GatewayAddrs()
	fmt.Fprintf(options.Out, "Sluice is up: 3 replicas, and gateways on %s and %s.\nConfiguration: %s\nLogs: %s\n\n", gateways[0], gateways[1], config, logs)
	address := "http://" + gateways[0] + console.Path
	fmt.Fprintf(options.Out, "The console is at %s\n\n", address)
	if r.display.live && !options.NoBrowser {
		go browse(address)
	}
	if options.Tidewater {
		fmt.Fprintf(options.Out, devExample, gateways[0])
	}
	fmt.Fprintf(options.Out, "This lists the tools:\n\n  curl http://%s/v1/ListTools -d '{}'\n\n", gateways[0])
	if options.Data == "" {
		fmt.Fprintln(options.Out, "Ctrl-C stops the cluster and removes its data.")
	} else {
		fmt.Fprintf(options.Out, "Ctrl-C stops the cluster. Its data stays in %s for the next start.\n", options.Data)
	}
	<-ctx.Done()
	return context.Cause(ctx)
}

// browse opens an address on the user's desktop, if there is one.
func browse(address string) {
	switch {
	case runtime.GOOS == "darwin":
		_ = exec.Command("open", address).Run()
	case os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") != "": // or a text browser would take over the terminal
		_ = exec.Command("xdg-open", address).Run()
	}
}
