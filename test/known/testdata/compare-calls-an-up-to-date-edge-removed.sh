# known-bug compare-and-fresh-edges expected: no step to be called removed
# `quarry ninja` builds two objects. One source is edited, and it builds again. Both builds have both edges.
# Right: `quarry compare` calls no step removed, since only the second build's ninja found one up to date.
# With CONTROL=1 both sources are edited.
. "$(dirname "$0")/_lib.sh"
start_cluster
put a.c 'int a;'
put b.c 'int b;'
edge a.o a.c 'cc -c a.c -o a.o'
edge b.o b.c 'cc -c b.c -o b.o'
build
first=$(jq -r .id "$T/result")
later
put a.c 'int a = 1;'
[ -z "${CONTROL:-}" ] || put b.c 'int b = 1;'
build
"$QUARRY" compare "$first" "$(jq -r .id "$T/result")" --json >"$T/compared" || broken "compare failed"
removed=$(jq -r 'select(.change == "removed").name' "$T/compared" | paste -sd ' ')
[ -z "$removed" ] || wrong "no step to be called removed" "$removed"
