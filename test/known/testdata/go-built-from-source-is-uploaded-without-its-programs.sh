# known-bug go-in-a-checkout the builders have no
# The user's Go lies in a git checkout, as one that was built from source does. Go's own .gitignore has /bin/ and /pkg/.
# This case makes one from a copy of the caller's Go.
# Right: `quarry init` stores that Go, and the program has the bytes of go's (docs/go.md, "What the recipe records"). CONTROL=1 leaves out the .git.
. "$(dirname "$0")/_clients.sh"
with_go
root=$(go env GOROOT)
mkdir "$T/go" && for part in bin pkg lib src VERSION go.env; do quietly cp -rL "$root/$part" "$T/go/"; done
chmod -R u+w "$T/go"
put "$T/go/.gitignore" /bin/ /pkg/
! trigger || quietly git init "$T/go"
PATH=$T/go/bin:$PATH
[ "$(go env GOROOT)" = "$T/go" ] || broken "the copy of Go is not used"
put go.mod 'module example.test/app' 'go 1.24'
put main.go 'package main' 'func main() {}'
cluster
prepare init --upload-go
equals_gos work .
