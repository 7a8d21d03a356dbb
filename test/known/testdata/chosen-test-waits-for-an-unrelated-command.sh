# known-bug chosen-test-waits expected: the verdict
# A project has a test, and another program whose source comes from a custom command that takes 1,000 s. The test needs nothing of it.
# Right: `quarry test -R` gives the verdict, since a test runs if the targets that it names can be built.
# With CONTROL=1 that command is quick.
. "$(dirname "$0")/_lib.sh"
export HOME=$T/home XDG_CACHE_HOME=$T/cache
mkdir "$HOME"
seconds=1000
[ -z "${CONTROL:-}" ] || seconds=0
put a.c 'int main(void) { return 0; }'
put CMakeLists.txt 'cmake_minimum_required(VERSION 3.20)' 'project(p C)' 'enable_testing()' 'add_executable(app a.c)' 'add_test(NAME a COMMAND app)' \
	"add_custom_command(OUTPUT slow.c COMMAND sleep $seconds COMMAND cp \${CMAKE_SOURCE_DIR}/a.c slow.c)" 'add_executable(other slow.c)'
start_cluster
quietly "$QUARRY" init
quietly timeout 100 "$QUARRY" build build.json^app
timeout -k 2 45 "$QUARRY" test -R '^a$' >"$T/log" 2>&1
case $? in
0) ;;
124) wrong "the verdict of a test whose program is built" "none in 45 s" ;;
*) broken "$(tail -n 1 "$T/log")" ;;
esac
