# known-bug restored-non-voters-hang expected: a cluster that is ready
# An idle cluster is backed up, and restored with four schedulers that have no vote.
# Right: `quarry up` says that it is ready, as it does within seconds without them.
# With CONTROL=1 there are none.
. "$(dirname "$0")/_lib.sh"
others=4
[ -z "${CONTROL:-}" ] || others=0
put build.json '{"steps": {"a": {"run": ["true"]}}, "outputs": {"a": "a^out"}}'
start_cluster
quietly "$QUARRY" build build.json
quietly "$QUARRY" cluster backup "$T/backup"
"$QUARRY" up --dir "$T/restored" --builders 1 --non-voters $others --restore "$T/backup" >"$T/restored.log" 2>&1 &
PIDS+=($!)
deadline=$((SECONDS + 45))
until grep -qs '^ready' "$T/restored.log"; do
	kill -0 $! 2>/dev/null || broken "quarry up: $(tail -n 1 "$T/restored.log")"
	[ $SECONDS -lt $deadline ] || wrong "a cluster that is ready" "none in 45 s"
	sleep 0.1
done
