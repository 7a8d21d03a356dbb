# known-bug go-link-beside-cgo input_conflict
# A package with cgo has a Go file that is a symbolic link to another file of the project. A package with a test imports it.
# Right: `quarry test` passes, as `go test ./...` does (docs/go.md). CONTROL=1 puts a copy in place of the link.
. "$(dirname "$0")/_clients.sh"
with_go
put go.mod 'module example.test/app' 'go 1.24'
put common/version.go 'package native' 'const Version = 1'
put native/native.go 'package native' '// static int one(void) { return 1; }' 'import "C"' 'func One() int { return int(C.one()) }'
if trigger; then ln -s ../common/version.go native/; else cp common/version.go native/; fi
put app.go 'package app' 'import "example.test/app/native"' 'var N = native.One()'
put app_test.go 'package app' 'import "testing"' 'func TestNothing(t *testing.T) {}'
quietly go test ./...
cluster
prepare init
succeeds test
