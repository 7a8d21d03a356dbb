# known-bug go-folder-with-a-space expected: quarry build to succeed
# A Go program imports the package util. The user duplicates that folder in a file manager, which calls it "util copy". Nothing imports the copy.
# Right: the program still has the bytes of go's (docs/go.md: "A package that does not build fails only the outputs that need it").
# CONTROL=1 calls the copy "old util".
. "$(dirname "$0")/_clients.sh"
with_go
put go.mod 'module example.test/app' 'go 1.24'
put util/util.go 'package util' 'const N = 1'
put main.go 'package main' 'import "example.test/app/util"' 'func main() { println(util.N) }'
cluster
prepare init
if trigger; then cp -r util 'util copy'; else cp -r util 'old util'; fi
equals_gos work .
