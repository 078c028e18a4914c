#!/bin/bash
# Offers a model's load to three new replicas on this machine: live.sh TAPE [flags of sluice tape offer].
# CORES has four lists for taskset: one for each replica, and one for the load. PROFILES names a folder for the replicas' profiles.
set -eu
sluice=${SLUICE:-$PWD/bin/sluice} port=${PORT:-17410} data=$(mktemp -d) pids=()
read -ra cores <<<"${CORES:-0-7 8-15 16-23 24-31}"
addresses=("127.0.0.1:$port" "127.0.0.1:$((port + 1))" "127.0.0.1:$((port + 2))")
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$data"' EXIT
for i in 0 1 2; do
	taskset -c "${cores[i]}" "$sluice" serve --cluster model --replicas "1=${addresses[0]},2=${addresses[1]},3=${addresses[2]}" --found \
		--id $((i + 1)) --data "$data/$i" --debug-listen "127.0.0.1:$((port + 3 + i))" 2>"$data/$i.log" &
	pids+=($!)
	[ -z "${PROFILES-}" ] || { sleep 20 && curl -so "$PROFILES/$i.prof" "127.0.0.1:$((port + 3 + i))/debug/pprof/profile?seconds=10"; } &
done
until grep -qs 'new leader' "$data/0.log"; do sleep 1; done
sleep 1
taskset -c "${cores[3]}" "$sluice" tape offer "$1" "${addresses[@]}" "${@:2}"
