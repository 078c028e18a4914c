#!/usr/bin/env bash
# Fails unless the simulator decides all as it did at another commit. Run it from the root of the repository.
#   same-traces.sh COMMIT [SEEDS OF EACH RANGE]
set -euo pipefail
base=$(git rev-parse --verify "${1:?name a commit, as in: make same-traces BASE=main}^{commit}")
each=${2:-5}
traces=$PWD/bin/traces
source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
rm -rf "$traces"
git archive "$base" | tar -x -C "$source"
go -C "$source" build -o "$traces/base" ./cmd/sluice
go build -o "$traces/new" ./cmd/sluice

# Each range of 10^12 seeds has its own features. Seed 150 is a sell-out.
seeds=(150)
for range in $(seq 0 11); do
	for n in $(seq "$each"); do seeds+=($((range * 10 ** 12 + n))); done
done

# compare keeps a seed's traces if they differ. Each build of protobuf spaces its text in its own way, and a warning has the real time.
compare() {
	for build in base new; do "./$build" sim --seed "$1" --trace 2>&1 | tr -s ' ' | sed -E 's,^[0-9/]{10} [0-9:]{8} ,,' >"$1.$build"; done
	if cmp "$1.base" "$1.new"; then rm "$1.base" "$1.new"; else return 1; fi
}
export -f compare

cd "$traces"
# shellcheck disable=SC2016 # the inner shell expands it
if printf '%s\n' "${seeds[@]}" | xargs -n 1 -P "$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)" bash -c 'compare "$0"' >differences; then
	echo "All ${#seeds[@]} seeds have the same trace as at $1."
else
	head -n 5 differences
	echo "$(grep -c . differences) of ${#seeds[@]} seeds differ. Their traces are in bin/traces."
	exit 1
fi
