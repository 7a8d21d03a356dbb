# known-bug git-clone-configures-again expected: 0 steps run
# A project with a recursive glob, which never asks git, is built in a tagged checkout and then in a fresh clone of it.
# Right: no step runs. CONTROL=1 packs the tags of the first checkout too.
. "$(dirname "$0")/_user.sh"
put app.c 'int main(void){return 0;}'
printf '%s\n' 'file(GLOB_RECURSE SOURCES *.c)' 'add_executable(app app.c)' | cmake_project
begin; quietly git tag -am v1 v1
trigger || quietly git pack-refs --all
prepare build build.json^build-directory
quietly git clone . "$T/clone"; cd "$T/clone"
before=$(executions)
prepare build build.json^build-directory
expect "0 steps run" "$(($(executions) - before)) steps run"
