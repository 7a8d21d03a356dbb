# known-bug gocacheprog-needs-a-home expected: a successful build
# A service account has /dev/null as its home, and GOCACHE names a directory that it can write. Go builds a package, first alone and then with `quarry gocacheprog`.
# Right: both succeed. The cache program's trouble costs only hits: "Go warns and goes on" (bazel.md).
# CONTROL=1 gives the account a home.
GO=$(command -v go)
. "$(dirname "$0")/_lib.sh"
[ -n "$GO" ] || broken "needs go"
"$QUARRY" up --dir "$T/cluster" --schedulers 1 --caches 1 --builders 1 --gateways 1 >"$T/up.log" 2>&1 &
PIDS+=($!)
until grep -qs '^ready' "$T/up.log"; do [ $SECONDS -lt 120 ] && sleep 0.1 || broken "no cluster"; done
put go.mod 'module example.com/lib' 'go 1.24'
put lib.go 'package lib' 'const One = 1'
unset XDG_CACHE_HOME
export QUARRY_CONFIG=$T/cluster/client.json HOME=/dev/null GOCACHE=$T/go GOPATH=$T/gopath GOTOOLCHAIN=local
[ -z "${CONTROL:-}" ] || HOME=$T/home
quietly "$GO" build .
said=$(GOCACHEPROG="$QUARRY gocacheprog" "$GO" build . 2>&1) || wrong "a successful build" "$(echo $said)"
