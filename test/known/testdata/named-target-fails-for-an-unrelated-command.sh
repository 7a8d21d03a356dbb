# known-bug named-target-runs-others expected: app to be built
# `quarry init app` sets up a project, as in the README. Another program's source comes from a custom command that fails.
# Right: `quarry build build.json^app` succeeds, since it "builds what `ninja TARGET` would" (daily.md).
# With CONTROL=1, `init` is given no target.
. "$(dirname "$0")/_lib.sh"
export HOME=$T/home XDG_CACHE_HOME=$T/cache
mkdir "$HOME"
put a.c 'int main(void) { return 0; }'
put CMakeLists.txt 'cmake_minimum_required(VERSION 3.20)' 'project(p C)' 'enable_testing()' 'add_executable(app a.c)' 'add_test(NAME a COMMAND app)' \
	'add_custom_command(OUTPUT broken.c COMMAND false)' 'add_executable(other broken.c)'
quietly cmake -G Ninja -B "$T/plain"
quietly ninja -C "$T/plain" app
start_cluster
quietly "$QUARRY" init $([ -n "${CONTROL:-}" ] || echo app)
timeout 100 "$QUARRY" build build.json^app --json >"$T/result" 2>"$T/log" && exit 0
step=$(jq -er .failure.step "$T/result") || broken "$(tail -n 1 "$T/log")"
wrong "app to be built, as by ninja" "a failure of the step $step, which app does not need"
