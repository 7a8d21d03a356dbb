# known-bug go-stale-sum-fails-all fetch_failed
# A workspace once needed y, which requires x, and `go mod download all` put x in go.work.sum. y is dropped, and the module is tidied.
# go never prunes go.work.sum. Later the proxy withdraws x, which nothing needs now. go builds the program, also with an empty cache of modules.
# Right: the program has the bytes of go's. CONTROL=1 leaves x on the proxy.
. "$(dirname "$0")/_clients.sh"
with_go
for name in x y; do
	put "$T/$name/go.mod" "module example.test/$name" 'go 1.21' "$([ $name = x ] || echo 'require example.test/x v1.0.0')"
	put "$T/$name/$name.go" "package $name"
	publish example.test/$name v1.0.0 "$T/$name"
done
put go.mod 'module example.test/app' 'go 1.24' 'require example.test/y v1.0.0'
put main.go 'package main' 'import _ "example.test/y"' 'func main() {}'
quietly go mod tidy
quietly go work init .
quietly go mod download all
put main.go 'package main' 'func main() {}'
quietly go mod tidy
grep -qs example.test/x go.work.sum || broken "go.work.sum does not have x"
! trigger || rm -r "$T/proxy/example.test/x"
quietly go clean -modcache
cluster --fetch-from "$proxy/"
prepare init
equals_gos work .
