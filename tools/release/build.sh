#!/bin/sh
# Usage: tools/release/build.sh DIR
#
# Writes DIR/quarry-VERSION-linux-ARCH.tar.gz and its .sha256, and prints the archive's path. The archive is
# laid out like /usr/local. Its bytes depend only on the commit, GOARCH, and the versions of GNU tar and gzip.
set -eu
[ $# = 1 ] || { echo "usage: $0 DIR" >&2; exit 2; }
mkdir -p "$1"
out=$(cd "$1" && pwd)
cd "$(dirname "$0")/../.."
export LC_ALL=C CGO_ENABLED=0 GOOS=linux GOFLAGS=-trimpath GOWORK=off GOAMD64=v1 GOARM64=v8.0
# An installed Go may be set to pass over the toolchain of go.mod, which has the security fixes.
GOTOOLCHAIN=$(sed -n 's/^toolchain //p' go.mod)
export GOTOOLCHAIN

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
root=$stage/root
doc=$root/share/doc/quarry
mkdir -p "$doc"

go build -o "$root/bin/quarry" ./cmd/quarry
# For another GOARCH, a second build runs on this machine.
GOARCH=$(go env GOHOSTARCH) go build -o "$stage/quarry" ./cmd/quarry
version=$("$stage/quarry" --version | cut -d' ' -f3)

completion() { "$stage/quarry" completion "$1" | install -D /dev/stdin "$root/share/$2"; }
completion bash bash-completion/completions/quarry
completion zsh zsh/site-functions/_quarry
completion fish fish/vendor_completions.d/quarry.fish

install -D -t "$root/lib/systemd/system" deploy/systemd/*.service
install -D deploy/systemd/quarry.sysusers "$root/lib/sysusers.d/quarry.conf"
cp -R README.md CHANGELOG.md docs journal examples deploy "$doc"

# The licence and notice files of this module, of Go, and of each module that is linked in.
{
  echo "go $(go env GOROOT)"
  go list -deps -f '{{with .Module}}{{.Path}} {{.Dir}}{{end}}' ./cmd/quarry | sort -u
} | while read -r module dir; do
  find "$dir/" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) \
    -exec install -D -t "$doc/licences/$module" {} +
done

find "$root" -type d -exec chmod 00755 {} +
find "$root" -type f ! -path "$root/bin/*" ! -path "$doc/examples/*" -exec chmod 644 {} +

name=quarry-$version-linux-$(go env GOARCH)
tar --create --file "$stage/archive.tar" --directory "$stage" --transform "s,^root,$name,S" --format=gnu --sort=name \
  --owner=0 --group=0 --numeric-owner --mode=u+w,go=u,go-w --mtime="@$(git log -1 --format=%ct 2>/dev/null || echo 0)" root
gzip --no-name <"$stage/archive.tar" >"$out/$name.tar.gz"
(cd "$out" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$out/$name.tar.gz"
