# known-bug go-embed-wrong-line expected: main.go:33
# A //go:embed line, which follows 30 lines of other code, names a file that is not there.
# Right: the failure gives the place that go gives (docs/daily.md: errors "name the files in your checkout"). CONTROL=1 leaves out those 30 lines.
. "$(dirname "$0")/_clients.sh"
with_go
put go.mod 'module example.test/app' 'go 1.24'
{
	printf '%s\n' 'package main' 'import "embed"'
	! trigger || printf 'const c%d = 1\n' {1..30}
	printf '%s\n' '//go:embed absent.txt' 'var files embed.FS' 'func main() {}'
} >main.go
cluster
prepare init
! try build 'build.json^work' || wrong "a failure" "success"
expect "$(go build . 2>&1 | grep -o -m 1 'main.go:[0-9]*')" "$(grep -o -m 1 'main.go:[0-9]*' "$T/log")"
