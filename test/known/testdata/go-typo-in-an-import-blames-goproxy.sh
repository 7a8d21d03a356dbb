# known-bug go-typo-blames-the-proxy expected: a failure that names
# A module needs an older one, whose go.mod names a third. The user mistypes the import of one of the project's own packages.
# Right: the failure names that import, as go's does (docs/go.md). It must not blame a GOPROXY=off that the user never set.
# CONTROL=1 gives the older module no requirement.
. "$(dirname "$0")/_clients.sh"
with_go
put "$T/leaf/go.mod" 'module example.test/leaf' 'go 1.12'
put "$T/leaf/leaf.go" 'package leaf'
publish example.test/leaf v1.0.0 "$T/leaf"
put "$T/old/go.mod" 'module example.test/old' 'go 1.12' "$(trigger && echo 'require example.test/leaf v1.0.0')"
put "$T/old/old.go" 'package old' 'const N = 1'
publish example.test/old v1.0.0 "$T/old"
put go.mod 'module example.test/app' 'go 1.24' 'require example.test/old v1.0.0'
put util/util.go 'package util'
put main.go 'package main' 'import "example.test/old"' 'import _ "example.test/app/util"' 'func main() { println(old.N) }'
quietly go mod tidy
cluster --fetch-from "$proxy/"
prepare init
sed -i s/util/utli/ main.go
go build . 2>&1 | grep -q app/utli || broken "go does not name the import"
! try build 'build.json^work' || wrong "a failure" "success"
grep -q app/utli "$T/log" || wrong "a failure that names example.test/app/utli" "$(told)"
