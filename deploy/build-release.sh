#!/bin/sh
# Builds OUTPUT_DIRECTORY/gitfleet-VERSION-linux-ARCH.tar.gz and its checksum, and prints its path.
# The archive has the binary and every tracked file, because the manual links to the clients, the journal and the source.
# SQLite needs cgo, so the binary needs the build machine's version of glibc or a later one.
#
# Usage: deploy/build-release.sh [OUTPUT_DIRECTORY]    (default: dist)
set -eu

mkdir -p "${1:-dist}"
output_directory=$(realpath "${1:-dist}")
cd "$(dirname "$0")/.."
version=${VERSION:-$(git describe --tags --match 'v*' --always --dirty)}
name=gitfleet-$version-linux-$(go env GOARCH)

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
go build -trimpath -ldflags "-X main.version=$version" -o "$staging_directory/$name/gitfleet" ./cmd/gitfleet
git ls-files -z | xargs -0 cp --parents --no-dereference --target-directory="$staging_directory/$name"

cd "$output_directory"
tar -C "$staging_directory" --owner=0 --group=0 --sort=name -czf "$name.tar.gz" "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
