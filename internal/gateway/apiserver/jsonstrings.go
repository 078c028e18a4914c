package apiserver

import (
	"context"
	"fmt"
	"strings"

	"sluice/api"
	"sluice/internal/catalog"
	"sluice/internal/gateway/driver/drivers"
	"sluice/internal/transport/wire"
)

// checkStringsAreMeant keeps the first file since 0.2.0 from storing as a string, unnoticed, what its author passes as JSON text.
func checkStringsAreMeant(ctx context.Context, r *api.ConfigureRequest, present *wire.Configuration, next *catalog.Catalog) error {
	if present.KeepsStrings || r.KeepStrings {
		return nil
	}
	names, err := drivers.JSONParameters(ctx, next)
	if err != nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("from this version on, a string stays a string in a json or jsonb parameter:\n%s\n"+
		"Where it is meant as JSON text, write $1::text::jsonb. Give --keep-strings for the rest", strings.Join(names, "\n"))
}
