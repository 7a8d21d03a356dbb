# Shared by the cases of the client. No setting of this machine's git or go counts, and every server is on loopback.
USERS_PATH=$PATH
. "$(dirname "${BASH_SOURCE[0]}")/_lib.sh"
unset "${!GIT_@}" "${!GO@}" "${!CGO_@}"
export XDG_CACHE_HOME=$T/cache XDG_CONFIG_HOME=$T/config GIT_CONFIG_GLOBAL=$T/gitconfig GIT_CONFIG_NOSYSTEM=1
put "$T/gitconfig" '[user]' 'name = Ada' 'email = ada@example.test' '[init]' 'defaultBranch = main' '[protocol "file"]' 'allow = always'
PATIENCE=300

# trigger succeeds unless CONTROL is set.
trigger() { [ -z "${CONTROL:-}" ]; }

# needs TOOL... puts the caller's own of each on PATH.
needs() {
	local tool found
	for tool; do found=$(PATH=$USERS_PATH:$PATH command -v "$tool") || broken "it needs $tool"; PATH=$(dirname "$found"):$PATH; done
}

# cluster FLAG... starts a small one.
cluster() {
	"$QUARRY" up --dir "$T/cluster" --schedulers 1 --caches 1 --builders 1 --slots 4 "$@" >"$T/up.log" 2>&1 &
	PIDS+=($!)
	local from=$SECONDS
	until grep -qs '^ready' "$T/up.log"; do
		kill -0 $! 2>/dev/null && [ $((SECONDS - from)) -lt 120 ] || broken "quarry up: $(tail -n 1 "$T/up.log")"
		sleep 0.1
	done
	export QUARRY_CONFIG=$T/cluster/client.json
}

# try ARG... runs quarry, and leaves what it prints in $T/result and $T/log. told prints the gist of a failure.
try() {
	timeout -k 2 $PATIENCE "$QUARRY" "$@" >"$T/result" 2>"$T/log" </dev/null
	CODE=$?
	[ $CODE != 124 ] || broken "quarry $1 has not ended after $PATIENCE s"
	return $CODE
}
told() { echo "exit $CODE: $(grep -v '^ *chain:\|^$\|^Step .* of build\|exited with code' "$T/log" | sed 's/build [0-9a-f]* failed: //; s/sha256:[0-9a-f]*/…/g' | xargs -d '\n' | tr -s ' ' | cut -c 1-${1:-240})"; }
succeeds() { try "$@" || wrong "quarry $1 to succeed" "$(told)"; }
prepare() { try "$@" || broken "quarry $1: $(told)"; }
result() { jq -r "$1" "$T/result"; }

commit() { quietly git add -A; quietly git commit -q --allow-empty -m "$1"; }

# serve NAME serves the directory $T/NAME, and sets the variable NAME to its URL.
serve() {
	mkdir -p "$T/$1"
	python3 -u -m http.server --bind 127.0.0.1 --directory "$T/$1" 0 >"$T/$1.log" 2>&1 &
	PIDS+=($!)
	until grep -qs 'port [0-9]' "$T/$1.log"; do kill -0 $! 2>/dev/null && sleep 0.1 || broken "no server"; done
	printf -v "$1" 'http://127.0.0.1:%s' "$(grep -m 1 -o 'port [0-9]*' "$T/$1.log" | cut -c 6-)"
}

# with_go has go use a proxy of the case's own, $proxy, and no other.
with_go() {
	needs go
	serve proxy
	export GOENV=off GOPROXY=$proxy GOSUMDB=off GOTOOLCHAIN=local GOPATH=$T/gopath GOCACHE=$T/gocache
	put "$T/config/go/telemetry/mode" off
}

# publish PATH VERSION DIR [dirs] puts a module on that proxy. With "dirs", its archive also has entries for directories.
publish() {
	local at=$T/proxy/$1/@v
	put "$at/$2.info" "{\"Version\": \"$2\"}"
	cp "$3/go.mod" "$at/$2.mod" && echo "$2" >>"$at/list"
	quietly python3 -c 'import pathlib, sys, zipfile
with zipfile.ZipFile(sys.argv[1], "w") as archive:
    for file in sorted(pathlib.Path(sys.argv[3]).rglob("*")):
        if file.is_file() or sys.argv[4]: archive.write(file, f"{sys.argv[2]}/{file.relative_to(sys.argv[3])}")' "$at/$2.zip" "$1@$2" "$3" "${4:-}"
}

# equals_gos NAME PACKAGE builds a program with go and with quarry. Both must succeed, with the same bytes.
equals_gos() {
	quietly go build -trimpath -buildvcs=false -o "$T/reference" "$2"
	succeeds build "build.json^$1" --json
	expect "sha256:$(sha256sum <"$T/reference" | cut -c 1-64)" "$(result '.outputs[].digest')"
}

# asks COMMAND writes a CMake project here, which runs that shell command while it is configured and keeps what it prints.
asks() {
	put ask.sh "$1"
	put CMakeLists.txt 'cmake_minimum_required(VERSION 3.20)' 'project(p NONE)' \
		'execute_process(COMMAND sh ask.sh WORKING_DIRECTORY ${CMAKE_SOURCE_DIR} OUTPUT_FILE ${CMAKE_BINARY_DIR}/answer)'
	quietly "$QUARRY" init
}

# gets_gits_answer builds that project. It must get what the command prints here, or fail and name .git.
gets_gits_answer() {
	local want
	want=$(sh ask.sh | xargs -d '\n')
	[ -n "${QUARRY_CONFIG:-}" ] || cluster
	rm -rf "$T/out"
	if try build 'build.json^build-directory' -o "$T/out"; then
		expect "'$want'" "'$(xargs -d '\n' <"$T/out/build-directory/answer")'"
	elif ! trigger || ! grep -q 'from \.git' "$T/log"; then
		broken "$(told)"
	fi
}

# report_of STEP prints the digest of that step's JUnit report in the last build. collected DIGEST waits until the cluster has dropped it.
report_of() { "$QUARRY" steps "$(result .id)" --json | jq -r --arg name "$1" 'select(.name == $name).reports["junit.xml"].digest'; }
collected() {
	local from=$SECONDS
	"$QUARRY" cat "$1" >/dev/null 2>&1 || broken "the cluster does not have '$1'"
	while "$QUARRY" cat "$1" >/dev/null 2>&1; do
		[ $((SECONDS - from)) -lt 120 ] && sleep 2 || broken "nothing was collected"
	done
	sleep 5
}
