package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/pgdriver"
)

func toolsSQLCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "sql FILE SERVICE",
		Short:   "Print the SQL that a PostgreSQL service's database lacks, for you to run or to put in a migration",
		Example: "  sluice tools sql sluice.toml inventory > migrations/sluice.sql",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := catalog.Load(args[0])
			if err != nil {
				return err
			}
			service := c.Services[args[1]]
			if service == nil || service.Driver != catalog.DriverPostgres {
				return fmt.Errorf("%s has no PostgreSQL service named %q", args[0], args[1])
			}
			d, err := pgdriver.New(service)
			if err != nil {
				return err
			}
			defer d.Close()
			tables, err := d.TablesSQL(cmd.Context())
			if err != nil {
				return err
			}
			script, others := installScript(tables, d.Check(cmd.Context(), c))
			fmt.Fprintf(cmd.OutOrStdout(), "-- What Sluice lacks in the database of service %s. Afterwards, run `sluice tools check`.\n%s", service.Name, script)
			return others
		},
	}
}

// installScript returns the SQL that mends some mistakes, and the other mistakes, which may hide more.
func installScript(tables string, mistakes []string) (_ string, others error) {
	var script strings.Builder
	if tables != "" {
		fmt.Fprintf(&script, "\n-- Its own tables. Back them up, empty them and restore them together with yours.\n%s\n", tables)
	}
	for _, mistake := range mistakes {
		if parts := mendable.FindStringSubmatch(mistake); parts != nil {
			fmt.Fprintf(&script, "\n-- %s.\n%s;\n", parts[1], pgdriver.Readable(parts[4]))
		} else if !strings.HasSuffix(mistake, pgdriver.RunTablesSQL) {
			others = errors.Join(others, errors.New(mistake))
		}
	}
	return script.String(), others
}
