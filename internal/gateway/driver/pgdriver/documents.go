package pgdriver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"sluice/internal/catalog"
)

// The driver makes the table of each collection of documents. Its values have the type json and not jsonb,
// which keeps them as they were written, so a run reads back its own writes just as it would from the embedded store.
const documentsSQL = `CREATE TABLE IF NOT EXISTS %s (key text COLLATE "C" PRIMARY KEY, value json NOT NULL)`

// indexRetryEvery is how long the driver waits while it cannot make an index, or another gateway is making them.
const indexRetryEvery = 5 * time.Second

// createTables makes the tables that are missing, and starts on their indexes.
func (d *Driver) createTables(ctx context.Context, conn *pgconn.PgConn) error {
	if err := d.checkNoDumpIsAwaited(ctx, conn); err != nil {
		return err
	}
	if err := createOwnTables(ctx, conn, d.service.Postgres.Collections); err != nil {
		return err
	}
	for _, records := range d.service.Postgres.Collections {
		if !records.Documents {
			continue
		}
		if err := createDocuments(ctx, conn, pgx.Identifier(records.Table.Name).Sanitize()); err != nil {
			return err
		}
	}
	d.indexing.Do(func() { go d.keepIndexing() })
	return nil
}

func createDocuments(ctx context.Context, conn *pgconn.PgConn, table string) error {
	var exists string
	_, err := exchange(ctx, conn, query{sql: "SELECT to_regclass($1) IS NOT NULL", params: texts(table), onRow: scan(&exists)})
	if err != nil || exists == "t" {
		return err
	}
	return conn.Exec(ctx, lockSchemaSQL+fmt.Sprintf(documentsSQL, table)).Close()
}

// checkEncoding allows those in which keys have the same order as in UTF-8. See catalog.scanRequest.
func checkEncoding(_ context.Context, conn *pgconn.PgConn) error {
	switch encoding := conn.ParameterStatus("server_encoding"); encoding {
	case "UTF8", "LATIN1", "SQL_ASCII":
		return nil
	default:
		return setupf("records cannot be searched in a database whose encoding is %s; keep them in one that was made with ENCODING 'UTF8'", encoding)
	}
}

// keepIndexing makes the indexes of documents, without holding up a write. A search is right without its index, only slow.
func (d *Driver) keepIndexing() {
	for _, records := range d.service.Postgres.Collections {
		for _, field := range records.Index {
			for warned := false; ; {
				err := d.createIndex(d.background, records, field)
				if err == nil || d.background.Err() != nil {
					break
				}
				if !warned && !errors.Is(err, errOtherIndexer) {
					slog.Warn("searches scan their table until its index can be made", "records", records.Name, "field", field, "error", d.reason(err))
					warned = true
				}
				select {
				case <-d.background.Done():
				case <-time.After(indexRetryEvery):
				}
			}
		}
	}
}

var errOtherIndexer = errors.New("another gateway is making an index")

// createIndex uses a connection of its own, since it may take long. An index that an interrupted attempt has left is made anew.
func (d *Driver) createIndex(ctx context.Context, records *catalog.Records, field string) error {
	config := d.pool.Config().ConnConfig
	if err := d.primary.login.beforeConnect(ctx, config); err != nil {
		return err
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	name := fmt.Sprintf("records_index_%.8x", sha256.Sum256([]byte(records.Name+"/"+field)))
	var valid, alone bool
	if err := conn.QueryRow(ctx, "SELECT pg_try_advisory_lock(hashtext($1))", name).Scan(&alone); err != nil {
		return err
	}
	if !alone {
		return errOtherIndexer
	}
	err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass($1) AND indisvalid)", name).Scan(&valid)
	if err != nil || valid {
		return err
	}
	for _, sql := range []string{
		"SET statement_timeout = 0", "SET lock_timeout = 0", "DROP INDEX CONCURRENTLY IF EXISTS " + name,
		fmt.Sprintf("CREATE INDEX CONCURRENTLY %s ON %s (%s, key)", name, pgx.Identifier(records.Table.Name).Sanitize(), catalog.IndexExpression(field)),
	} {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}
