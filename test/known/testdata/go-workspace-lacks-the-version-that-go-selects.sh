# known-bug go-workspace-lacks-a-version module lookup disabled
# A go.work uses the tidy modules a and b. a imports x at v1.0.0. b imports y, which requires x at v1.1.0 for its own tests, so b's go.sum
# has that version and its go.mod does not. In the workspace, go builds a with x at v1.1.0, and writes no go.work.sum.
# Right: the program has the bytes of go's (docs/go.md). CONTROL=1 has y require v1.0.0.
. "$(dirname "$0")/_clients.sh"
with_go
for minor in 0 1; do
	put "$T/x$minor/go.mod" 'module example.test/x' 'go 1.21'
	put "$T/x$minor/x.go" 'package x' "const N = $minor"
	publish example.test/x v1.$minor.0 "$T/x$minor"
done
put "$T/y/go.mod" 'module example.test/y' 'go 1.21' "require example.test/x v1.$(trigger && echo 1 || echo 0).0"
put "$T/y/y.go" 'package y' 'const N = 1'
put "$T/y/y_test.go" 'package y' 'import _ "example.test/x"'
publish example.test/y v1.0.0 "$T/y"
for pair in a:x b:y; do
	own=${pair%:*} needed=${pair#*:}
	put $own/go.mod "module example.test/$own" 'go 1.24' "require example.test/$needed v1.0.0"
	put $own/main.go 'package main' "import \"example.test/$needed\"" "func main() { println($needed.N) }"
	quietly go -C $own mod tidy
done
quietly go work init a b
quietly go list -deps ./a ./b
cluster --fetch-from "$proxy/"
prepare init
equals_gos a ./a
