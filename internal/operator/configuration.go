package operator

import (
	"context"
	"io"
	"time"

	"sluice/api"
)

// Configuration writes the cluster's configuration as it was applied, so that it can be saved and compared.
func (o *Operator) Configuration(ctx context.Context) error {
	c, err := o.admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	if o.asJSON {
		return o.show(c, nil)
	}
	_, err = io.WriteString(o.out, c.Text)
	return err
}

// ConfigurationHistory lists who applied which version, the oldest first.
func (o *Operator) ConfigurationHistory(ctx context.Context) error {
	c, err := o.admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	return o.show(c, func(p *page) {
		p.row("VERSION", "WHEN", "BY", "SHA-256")
		for _, r := range c.History {
			p.row(r.Version, time.UnixMilli(r.WallMs).UTC().Format(time.RFC3339), r.By, r.Sha256)
		}
	})
}

// Configure replaces the cluster's present configuration with the request's text.
func (o *Operator) Configure(ctx context.Context, r *api.ConfigureRequest) error {
	before, err := o.admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	r.Replaces = before.Version
	after, err := o.admin.Configure(ctx, r)
	if err != nil {
		return err
	}
	return o.show(after, func(p *page) {
		if after.Version == before.Version {
			p.line("Nothing has changed: this is version %d already.", after.Version)
		} else {
			p.line("Version %d is in force. No workflow commits under an earlier one from now on.", after.Version)
		}
	})
}
