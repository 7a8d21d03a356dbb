# known-bug go-drops-allowed-flags invalid flag
# A package has a #cgo flag that go takes only with CGO_CFLAGS_ALLOW, and the user has set that variable. go builds the program.
# Right: `quarry init` records the setting, and the program has the bytes of go's (docs/go.md). If it does not, the setting is put by hand
# in the env of both steps, as the manual says, and that must do. CONTROL=1 uses a flag that needs no such setting.
. "$(dirname "$0")/_clients.sh"
with_go
put go.mod 'module example.test/app' 'go 1.24'
put main.go 'package main' "// #cgo CFLAGS: $(trigger && echo -fgnu89-inline || echo -O1)" '// static int one(void) { return 1; }' 'import "C"' 'func main() { println(C.one()) }'
export CGO_CFLAGS_ALLOW=-fgnu89-inline
cluster
prepare init
jq '.steps[].env.CGO_CFLAGS_ALLOW //= env.CGO_CFLAGS_ALLOW' build.json >"$T/edited" && cp "$T/edited" build.json
equals_gos work .
