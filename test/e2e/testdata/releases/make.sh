#!/bin/bash
# Usage: make.sh QUARRY ARCHIVE.tar.gz. README.md says what the archive holds.
set -euo pipefail
quarry=$(realpath "$1") archive=$(realpath "$2") scratch=$(mktemp -d)
cd "$scratch"
export QUARRY_CONFIG=$scratch/cluster/client.json
up() {
	"$quarry" up --dir cluster --builders 2 --slots 2 >up.log &
	pid=$!
	until grep -qs ^ready up.log; do kill -0 $pid; sleep 0.1; done
}
down() { kill $pid; wait $pid; pid=; rm up.log; }
trap '[ -z "${pid:-}" ] || down; rm -rf "$scratch"' EXIT

mkdir -p src/tree/empty builds outputs
echo text >src/tree/file
echo true >src/tree/tool && chmod +x src/tree/tool
ln -s file src/tree/link
cat >src/inner.json <<'END'
{"steps": {"inner": {"inputs": {"in": "./tree/file"}, "run": ["sh", "-c", "echo a log; cat in in >out"], "outputs": {"out": "out"}}},
 "outputs": {"out": "inner^out"}}
END
cat >src/kinds.json <<'END'
{"steps": {
  "merged": {"inputs": {"tree": "./tree", "inner.json": "./inner.json"}},
  "generator": {"inputs": {".": "merged^out"}, "run": ["cp", "inner.json", "next.json"], "recipes": {"out": "next.json"}},
  "kinds": {"inputs": {"tree": "./tree"}, "env": {"WORD": "large"}, "timeout": "90s", "cpus": 2,
    "run": ["sh", "-c", "cp -a tree dir; cp tree/tool tool; ln -s dir/file link; yes $WORD | head -c 5000000 >large"],
    "outputs": {"dir": "dir", "tool": "tool", "link": "link", "large": "large"}}},
 "outputs": {"dir": "kinds^dir", "tool": "kinds^tool", "link": "kinds^link", "large": "kinds^large",
  "generated": "generator^out^out", "recipe": "generator^out", "selected": "kinds^dir/file"}}
END
one_step() { echo '{"steps": {"only": {"run": ["sh", "-c", "'"$2"'"], "outputs": {"out": "out"}}}, "outputs": {"out": "only^out"}}' >"src/$1.json"; }
one_step random "od -An -N16 -tx1 /dev/urandom >out"
one_step failing "echo its last words; exit 3"
one_step endless "sleep 600"

# build NAME EXIT ARGUMENT... keeps the arguments, and what the release says of the build.
build() {
	local name=$1 want=$2 code=0 id
	shift 2
	set -- --user=ada "--key=$name" "$@"
	id=$("$quarry" build --detach --json "$@" | jq -r .id)
	[ "$name" != cancelled ] || "$quarry" cancel "$id"
	"$quarry" wait "$id" --json -o "outputs/$name" >result || code=$?
	[ $code = "$want" ]
	"$quarry" steps "$id" --json |
		jq -s --slurpfile result result '{args: $ARGS.positional, result: $result[0], steps: .}' --args -- "$@" >"builds/$name.json"
}
up
build kinds 0 src/kinds.json
build failed 1 src/failing.json
down # so that the ledger has tables, and not only a log
up
build cached 0 src/kinds.json^generated
build random 0 src/random.json
build conflict 1 --check src/random.json
build cancelled 1 src/endless.json
"$quarry" trace --all --json >trace.jsonl
"$quarry" conflicts --json >conflicts.jsonl
# Without builders, the last build cannot end.
jq '.[] | select(.role == "builder").pid' cluster/nodes.json | xargs kill -KILL
mkdir -p last/tree && cp src/inner.json last && echo "only the cache has this" >last/tree/file
"$quarry" build --detach --json --user=ada --key=unfinished last/inner.json >unfinished.json
down

for file in cluster/{authority,client}.json cluster/config/*.json; do
	jq 'if .credential then .credential = {} | del(.authority) else .authority = {} end | if .dir then .dir = "../data/" + .name else . end' "$file" >edited
	cat edited >"$file"
done
tar -czf "$archive" --owner=0 --group=0 --numeric-owner --sort=name src builds outputs trace.jsonl conflicts.jsonl unfinished.json \
	cluster/{authority,client,local}.json cluster/config cluster/data/{scheduler,cache}-*
