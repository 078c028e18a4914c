#!/bin/bash
# One checked run on two databases, on separate machines. ../README.md, "Databases and a zone", says how to start it.
set -eu
: "${SELF:?this machine, as the lists name it}" "${DIR:?scratch}" "${RESULTS:?a folder}"
if [ "$1" = stop ]; then
	# A killed run leaves no program, so some of these may have ended.
	cat "$DIR"/*/pids 2>/dev/null | xargs -r kill 2>/dev/null || true
	sleep 3
	rm -rf "${DIR:?}"/run-*
	exit
fi

file=$1 seed=$2
size=("${@:3}")
sluice=${SLUICE:-$PWD/bin/sluice} bind=${BIND-} run=$DIR/run-$seed logs=$RESULTS/$seed
IFS=, read -ra replicas <<<"${REPLICAS:?}"
IFS=, read -ra gateways <<<"${GATEWAYS:?}"
IFS=, read -ra workers <<<"${WORKERS:?}"
IFS=+ read -ra inventory <<<"${INVENTORY:?}"
IFS=+ read -ra ledger <<<"${LEDGER:?}"
read -ra clock <<<"${CLOCK-}"
read -ra configuring <<<"${CONFIG-}"
mkdir -p "$run" "$logs"
ulimit -n "$(ulimit -Hn)"

peers=1=${replicas[0]}:7410,2=${replicas[1]}:7410,3=${replicas[2]}:7410
services=(--stubs "carrier=http://$CARRIER:7503,email=http://$EMAIL:7504"
	--databases "inventory=${INVENTORY//+/:5433+}:5433,ledger=${LEDGER//+/:5433+}:5433")
load=(--workload "$file" --seed "$seed" "${size[@]}" --gateways "${GATEWAYS//,/:7420,}:7420")
to=(--collector "$COLLECTOR:7400" --machine "$SELF")
zone=("$sluice" in-zone --collector "$COLLECTOR:7400" --workload "$file" "${size[@]}")
serve=("$sluice" serve --cluster bench --replicas "$peers" --insecure)

start() {
	"${@:2}" >"$logs/$1.log" 2>&1 &
	echo $! >>"$run/pids"
}

# place prints this machine's number in a list, from 1, or nothing.
place() {
	for i in $(seq $#); do [ "${!i}" != "$SELF" ] || echo "$i"; done
}

# profile saves a CPU profile of 10 s in each PROFILE_EVERY seconds, up to PROFILES times.
profile() {
	for _ in $(seq "${PROFILES:-10}"); do
		sleep $((${PROFILE_EVERY:-60} - 10))
		curl -sfm 20 -o "$logs/$1-$(date +%s).prof" "http://$SELF:$2/debug/pprof/profile?seconds=10" || true
	done
}

metrics() {
	while sleep 2; do
		curl -sm 1 "http://$SELF:7420/metrics" | grep -E '^sluice_(commits|aborts|repairs|waiting|submi|running|replica_appl|gateway_(admission|refusals|aborts|database))' | grep -v ' 0$' |
			sed "s/^/$(date +%s) /" || true
	done
}

# sessions samples the lane ten times a second.
sessions() {
	until psql -XAtq -h "$SELF" -p 5433 -U postgres -c '' 2>/dev/null; do sleep 1; done
	exec psql -XAt -h "$SELF" -p 5433 -U postgres <<<"SELECT extract(epoch FROM clock_timestamp())::bigint, state, wait_event,
		left(regexp_replace(query, '\s+', ' ', 'g'), 40) FROM pg_stat_activity WHERE application_name ~ '^sluice.*[0-9]$' \watch 0.1"
}

database() {
	local follow=()
	case $(place "${@:2}") in
	"") return ;;
	2) follow=(--follow "$2:5433") ;;
	esac
	start database "$sluice" database "$1" "${to[@]}" "${clock[@]}" --workload "$file" "${size[@]}" --listen "$bind:5433" --out "$run" "${follow[@]}"
	start sessions sessions
}

packets() {
	while sleep 5; do grep '^Tcp: [0-9]' /proc/net/snmp | awk -v now="$(date +%s)" '{ print now, "in", $11, "out", $12, "resent", $13 }'; done
}

start cpu vmstat -t 5
start packets packets
database inventory "${inventory[@]}"
database ledger "${ledger[@]}"
for stub in "carrier $CARRIER 7503" "email $EMAIL 7504"; do
	read -r name host port <<<"$stub"
	[ "$host" != "$SELF" ] ||
		start "$name" "$sluice" stub "$name" "${to[@]}" "${clock[@]}" --workload "$file" --seed "$seed" --listen "$bind:$port" --out "$run"
done

# A zone is the leader, and every third gateway and machine of workers.
if n=$(place "${replicas[@]}") && [ "$n" ]; then
	start replica "${zone[@]}" --if-leader "$SELF:7410" -- "$sluice" monitor replica "${to[@]}" -- \
		"${serve[@]}" --id "$n" --data "$run/data" --peer-listen "$bind:7410" --debug-listen "$bind:7411"
	start profiles profile replica 7411
	[ "$n" != 1 ] || { sleep 5 && "$sluice" found "$SELF:7410"; }
fi
if n=$(place "${gateways[@]}") && [ "$n" ]; then
	"$sluice" stub-config --workload "$file" "${size[@]}" "${services[@]}" "${configuring[@]}" >"$run/sluice.toml"
	gateway=("$sluice" monitor gateway "${to[@]}" -- "${serve[@]}" --config "$run/sluice.toml" --listen "$bind:7420" --drain 1s --debug-listen "$bind:7421")
	[ $((n % 3)) != 0 ] || gateway=("${zone[@]}" -- "${gateway[@]}")
	sleep 8
	start gateway "${gateway[@]}"
	start metrics metrics
	start profiles profile gateway 7421
fi
if n=$(place "${workers[@]}") && [ "$n" ]; then
	worker=("$sluice" worker "${to[@]}" "${clock[@]}" "${load[@]}" --part "$n/${#workers[@]}" --out "$run")
	[ $((n % 3)) != 0 ] || worker=("${zone[@]}" -- "${worker[@]}")
	sleep 10
	start worker "${worker[@]}"
fi
if [ "$COLLECTOR" = "$SELF" ]; then
	start collect "$sluice" collect "$run/all" --listen "$bind:7400" "${load[@]}" "${services[@]}" "${configuring[@]}" --parts ${#workers[@]} --report "$logs/report.json"
	collector=$!
	sleep 10
	start caller "$sluice" worker "${to[@]}" "${load[@]}" --caller --out "$run/caller"
	wait $collector && status=0 || status=$?
	cat "$logs/collect.log"
	exit "$status"
fi
