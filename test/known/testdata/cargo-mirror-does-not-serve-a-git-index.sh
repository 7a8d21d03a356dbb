# known-bug cargo-mirror-and-git-index is not a URL
# A crate comes from a registry whose index is a git repository that is not reached by HTTP. Here that is file://, and ssh:// is alike.
# Its crates are served by HTTP, and the generator names that server with --mirror.
# Right: "With --mirror URL, that registry is asked first" (docs/fetching.md), so the crate is vendored. CONTROL=1 serves the index by HTTP.
. "$(dirname "$0")/_clients.sh"
needs cargo
serve registry
unset "${!CARGO_@}"
export CARGO_HOME=$T/cargo RUSTUP_AUTO_INSTALL=0
put "$T/tiny-1.0.0/Cargo.toml" '[package]' 'name = "tiny"' 'version = "1.0.0"'
put "$T/tiny-1.0.0/src/lib.rs" '// tiny'
crate=$T/registry/api/v1/crates/tiny/1.0.0/download
mkdir -p "${crate%/*}" && quietly tar -C "$T" -czf "$crate" tiny-1.0.0
put "$T/registry/index/config.json" "{\"dl\": \"$registry/api/v1/crates\"}"
put "$T/registry/index/ti/ny/tiny" "{\"name\": \"tiny\", \"vers\": \"1.0.0\", \"deps\": [], \"features\": {}, \"cksum\": \"$(sha256sum <"$crate" | cut -c 1-64)\"}"
(cd "$T/registry/index" && quietly git init && commit index) || exit 2
put Cargo.toml '[package]' 'name = "app"' 'version = "1.0.0"' '[dependencies]' 'tiny = { version = "1", registry = "own" }'
put src/main.rs 'fn main() {}'
put .cargo/config.toml '[registries.own]' "index = \"$(trigger && echo "file://$T/registry/index" || echo "sparse+$registry/index/")\""
quietly cargo fetch
jq -n --arg mirror "$registry" '{outputs: {v: "v^recipe^out"}, steps: {v: {inputs: {"Cargo.lock": "./Cargo.lock", quarry: "quarry:program"},
	run: ["./quarry", "vendor", "Cargo.lock", "--recipe", "f.json", "--mirror", $mirror], recipes: {recipe: "f.json"}}}}' >build.json
cluster --fetch-from "$registry/"
succeeds build build.json -o "$T/out"
expect '// tiny' "$(cat "$T"/out/v/tiny*/src/lib.rs)"
