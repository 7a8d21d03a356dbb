# known-bug go-archive-with-directories checksum mismatch
# A proxy serves a module whose archive also has entries for its directories, as `zip -r` writes them. Go's reference for modules allows those,
# and go builds with it. With VENDOR=1 the module comes through `quarry vendor` in place of `quarry init`.
# Right: the program has the bytes of go's. CONTROL=1 leaves those entries out.
. "$(dirname "$0")/_clients.sh"
with_go
put "$T/dep/go.mod" 'module example.test/dep' 'go 1.21'
put "$T/dep/sub/sub.go" 'package sub' 'const N = 1'
publish example.test/dep v1.0.0 "$T/dep" "$(trigger && echo dirs)"
put go.mod 'module example.test/app' 'go 1.24' 'require example.test/dep v1.0.0'
put main.go 'package main' 'import "example.test/dep/sub"' 'func main() { println(sub.N) }'
quietly go mod tidy
cluster --fetch-from "$proxy/"
if [ -n "${VENDOR:-}" ]; then
	jq -n --arg proxy "$proxy" '{outputs: {v: "v^recipe^out"}, steps: {v: {inputs: {"go.mod": "./go.mod", "go.sum": "./go.sum", quarry: "quarry:program"},
		env: {GOPROXY: $proxy}, run: ["./quarry", "vendor", "go.sum", "--recipe", "f.json"], recipes: {recipe: "f.json"}}}}' >build.json
	succeeds build build.json
else
	prepare init
	equals_gos work .
fi
