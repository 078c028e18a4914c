#!/bin/sh
# A throwaway PostgreSQL server for tests and examples, as root or as anyone else.
#
#   postgres.sh install      installs PostgreSQL and PgBouncer, unless they are there already
#   postgres.sh serve PORT   serves postgres://postgres@127.0.0.1:PORT/postgres, prints that URL
#                            once it is ready, and removes it all when its standard input closes
#   postgres.sh serve PORT URL   does the same for a standby of the server at URL, or with COPY=1 for a copy
#   postgres.sh run PROGRAM ARGS...   runs one of PostgreSQL's own programs
set -eu

find_bin() {
	for dir in "$(dirname "$(command -v initdb || echo /none/initdb)")" /usr/lib/postgresql/*/bin /usr/pgsql-*/bin; do
		if [ -x "$dir/initdb" ] && [ -x "$dir/pg_ctl" ] && [ -x "$dir/pg_basebackup" ]; then bin=$dir && return; fi
	done
	return 1
}

install() {
	find_bin && PATH=$PATH:/usr/sbin command -v pgbouncer >/dev/null && return
	command -v apt-get >/dev/null || { echo "install PostgreSQL and PgBouncer, and put initdb and pgbouncer on the PATH" >&2 && exit 1; }
	[ "$(id -u)" = 0 ] && sudo= || sudo=sudo
	$sudo apt-get update -qq
	$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends postgresql pgbouncer
	find_bin
}

# PostgreSQL will not run as root.
owner() {
	if [ "$(id -u)" = 0 ]; then setpriv --reuid=65534 --regid=65534 --clear-groups "$@"; else "$@"; fi
}

stop() {
	owner "$bin/pg_ctl" -D "$data/db" -m immediate stop >/dev/null 2>&1 || true
	rm -rf "$data"
}

serve() {
	find_bin || { echo "PostgreSQL is not installed: run make postgres" >&2 && exit 1; }
	data=$(mktemp -d /tmp/sluice-postgres.XXXXXX) # not $TMPDIR, which its owner may be unable to reach
	trap stop EXIT
	trap 'exit 1' INT TERM HUP PIPE
	[ "$(id -u)" != 0 ] || chown 65534:65534 "$data"
	cd "$data"
	if [ -n "$2" ]; then
		owner "$bin/pg_basebackup" -D db -d "$2" --write-recovery-conf --checkpoint fast --no-sync >/dev/null
		[ -z "${COPY-}" ] || rm db/standby.signal
	else
		owner "$bin/initdb" -D db -U postgres -A trust -E UTF8 --no-locale --no-sync >/dev/null
		echo "max_prepared_transactions = ${MAX_PREPARED_TRANSACTIONS:-64}" >>db/postgresql.conf
		echo "wal_level = ${WAL_LEVEL:-replica}" >>db/postgresql.conf
	fi
	owner "$bin/pg_ctl" -D db -l log -w -t 120 start \
		-o "-p $1 -h 127.0.0.1 -k '' -c fsync=off -c max_connections=300 -c shared_buffers=32MB" >/dev/null </dev/null ||
		{ cat log >&2 && exit 1; }
	echo "postgres://postgres@127.0.0.1:$1/postgres?sslmode=disable"
	cat >/dev/null
}

case "${1-}" in
install) install ;;
serve) serve "$2" "${3-}" ;;
run) find_bin && program=$2 && shift 2 && exec "$bin/$program" "$@" ;;
*) echo "usage: postgres.sh install | serve PORT [URL] | run PROGRAM ARGS..." >&2 && exit 2 ;;
esac
