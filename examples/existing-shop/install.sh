#!/bin/sh
# Makes and fills the shop's two databases on the server $PG, and adds what Sluice needs.
set -eu
cd "$(dirname "$0")"
for database in inventory ledger; do
	psql -q "$PG/postgres" -c "CREATE DATABASE $database"
	cat migrations/"$database"_[12]_*.sql | psql -q -v ON_ERROR_STOP=1 "$PG/$database"
	script=$(sluice tools sql sluice.toml "$database")
	printf '%s\n' "$script" | psql -q -v ON_ERROR_STOP=1 "$PG/$database"
done
sluice tools check sluice.toml
