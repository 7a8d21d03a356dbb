# known-bug go-testmain-is-no-test no test matches
# A module's only suite is run by TestMain with a runner of its own, and passes. `go test ./...` and the output `tests` both pass.
# Right: `quarry test` passes too (docs/go.md). CONTROL=1 runs the same suite from an ordinary test.
. "$(dirname "$0")/_clients.sh"
with_go
put go.mod 'module example.test/app' 'go 1.24'
put app.go 'package app'
put app_test.go 'package app' 'import ("os"; "testing")' 'func suite() int { println("3 scenarios passed"); return 0 }' \
	"$(trigger && echo 'func TestMain(*testing.M) { os.Exit(suite()) }' || echo 'func TestSuite(*testing.T) { if suite() != 0 { os.Exit(1) } }')"
export GOFLAGS=-vet=off # which only saves time
quietly go test ./...
cluster
prepare init
prepare build 'build.json^tests'
succeeds test
