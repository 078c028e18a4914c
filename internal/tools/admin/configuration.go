package admin

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"sluice/api"
	"sluice/internal/transport/origin"
)

// Configuration writes the cluster's configuration as it was applied, under a line that says which version that is.
func (o *Operator) Configuration(ctx context.Context) error {
	c, err := o.admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	if o.asJSON {
		return o.show(c, nil)
	}
	_, err = io.WriteString(o.out, origin.Mark(c.Text, c.Version, present(c).GetSha256()))
	return err
}

// present returns the revision that is in force.
func present(c *api.Configuration) *api.Revision {
	if len(c.History) == 0 {
		return nil
	}
	return c.History[len(c.History)-1]
}

// lastEdit returns the revision that brought the text which is in force. Any later ones are workers' declarations.
func lastEdit(c *api.Configuration) (edit *api.Revision) {
	for _, r := range slices.Backward(c.History) {
		if r.Sha256 != present(c).Sha256 {
			break
		}
		edit = r
	}
	return edit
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

// Configure replaces the cluster's present configuration with the request's text. The text must be a copy
// of the present version, unless replaces names that version: it could otherwise undo a change that its author never saw.
func (o *Operator) Configure(ctx context.Context, r *api.ConfigureRequest, replaces *uint64) error {
	before, err := o.admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	text, copiedFrom := origin.Cut(r.Text)
	switch now := lastEdit(before); {
	case text == before.Text:
	case replaces == nil && copiedFrom == "" && now.GetVersion() == 0: // nobody has applied a change that it could undo
	case replaces != nil && *replaces != before.Version && !before.HasTextOf(*replaces):
		return fmt.Errorf("version %d, by %q, is in force, and not version %d: see `sluice config` for what this file would undo",
			now.GetVersion(), now.GetBy(), *replaces)
	case replaces == nil && copiedFrom != now.GetSha256():
		return fmt.Errorf("this file is not an edit of version %d, by %q, and may undo it; run `sluice config` and make "+
			"your change to that, or compare the two and give --replaces %[1]d", now.GetVersion(), now.GetBy())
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

// Functions lists the hosted functions that workers have declared.
func (o *Operator) Functions(ctx context.Context) error {
	c, err := o.admin.GetConfiguration(ctx, &api.GetConfigurationRequest{})
	if err != nil {
		return err
	}
	return o.show(&api.Configuration{Version: c.Version, Declarations: c.Declarations}, func(p *page) {
		p.row("FUNCTION", "VERSION", "TIER", "KEY", "RESOURCES")
		for _, d := range c.Declarations {
			if f := d.GetTool(); f != nil {
				p.row(f.Name, max(f.Version, 1), f.Tier, f.Keyed, strings.Join(f.Resources, " "))
			}
		}
	})
}

// Forget removes a hosted function that no worker offers any more, or declared collections.
func (o *Operator) Forget(ctx context.Context, r *api.ForgetRequest) error {
	after, err := o.admin.Forget(ctx, r)
	if err != nil {
		return err
	}
	return o.show(after, func(p *page) { p.line("Version %d is in force, without %s.", after.Version, r.Tool) })
}
