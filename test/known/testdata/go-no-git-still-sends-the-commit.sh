# known-bug go-no-git-sends-the-commit expected: no commit
# A Go module in a checkout is set up with `quarry init --no-git`, and built.
# Right: "nothing of git's is uploaded" (docs/git.md), so the cluster does not know the commit; or `init` refuses the flag for Go.
# CONTROL=1 takes a CMake project.
. "$(dirname "$0")/_clients.sh"
with_go
quietly git init
if trigger; then
	put go.mod 'module example.test/app' 'go 1.24'
	put main.go 'package main' 'func main() {}'
else
	put CMakeLists.txt 'cmake_minimum_required(VERSION 3.20)' 'project(p NONE)'
fi
commit one
cluster
try init --no-git || { trigger && grep -q -- --no-git "$T/log" && exit 0; broken "$(told)"; }
prepare build build.json --detach
prepare builds --json
expect "no commit" "$(result '.commit // "no commit"')"
