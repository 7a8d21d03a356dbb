#!/bin/bash
# known-bug init-with-a-meson-name unknown target
# The README's first commands, "quarry init app" and "quarry build build.json^app", in a Meson project whose program
# "app" lies in src/. The README says only that "app is one of its targets", and "build" takes that name if "init" was
# not given it. So the build must succeed, or "init" must refuse the name. Instead "init" succeeds, and then every
# build and every "quarry test" fails with: unknown target "app". CONTROL=1 gives "init" no target.
. "$(dirname "$0")/_user.sh"

put src/main.c 'int main(void) { return 0; }'
put src/meson.build "executable('app', 'main.c')"
put meson.build "project('p', 'c')" "subdir('src')"
if ! try init $(trigger && echo app); then
	trigger && grep -q app "$T/log" && exit 0
	broken "$(told)"
fi
start_cluster
succeeds build 'build.json^app' -o "$T/out"
"$T/out/app" || wrong "a program that runs" "none"
