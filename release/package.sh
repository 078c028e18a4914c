#!/usr/bin/env bash
# Wraps the binaries that GoReleaser has left in dist/ as wheels, npm packages and a container image, and adds the Go SDK, the chart and the Compose file.
set -euo pipefail
version=$1
root=$PWD
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
licences=$root/bin/THIRD-PARTY-LICENCES.txt

python3 -m venv "$work/venv"
"$work/venv/bin/pip" install --quiet --disable-pip-version-check 'wheel>=0.45,<1'
SLUICE_SDK_ONLY=1 "$work/venv/bin/pip" wheel --quiet --disable-pip-version-check --no-deps --wheel-dir "$work" ./sdk/python
wheel=$work/venv/bin/wheel

# wheel_for BINARY TAG: pip puts what is in a wheel's scripts directory on the PATH.
wheel_for() {
	local dir=$work/wheel/sluice_runtime-$version
	rm -rf "$work/wheel"
	"$wheel" unpack --dest "$work/wheel" "$work"/sluice_runtime-*-any.whl
	mkdir -p "$dir/sluice_runtime-$version.data/scripts"
	cp "$1" "$dir/sluice_runtime-$version.data/scripts/sluice"
	cp "$licences" "$dir/sluice_runtime-$version.dist-info"
	"$wheel" pack --dest-dir "$work/wheel" "$dir"
	"$wheel" tags --remove --platform-tag "$2" "$work"/wheel/*.whl
	mv "$work"/wheel/*.whl dist
}

# npm_for BINARY OS CPU: npm refuses a package that names another platform.
npm_for() (
	rm -rf "$work/npm" && mkdir -p "$work/npm/bin" "$work/npm/dist" && cd "$work/npm"
	cp -R "$root/sdk/typescript/dist/src" dist
	cp "$root/sdk/typescript/package.json" "$licences" .
	cp "$root/$1" bin/sluice
	npm pkg delete scripts devDependencies files
	npm pkg set bin.sluice=bin/sluice "os[]=$2" "cpu[]=$3"
	mv "$(npm pack --silent)" "$root/dist/sluice-runtime-$version-$2-$3.tgz"
)

# The Go SDK becomes a module of only the packages that it needs, so a user's go.mod gains none of the server's dependencies.
go_sdk() {
	local module=$work/sluice-go-$version
	for dir in $(go list -deps -f '{{if and .Module .Module.Main}}{{.Dir}}{{end}}' ./client); do
		mkdir -p "$module/${dir#"$root"/}"
		find "$dir" -maxdepth 1 -name '*.go' ! -name '*_test.go' -exec cp {} "$module/${dir#"$root"/}" \;
	done
	cp go.mod go.sum "$module"
	go -C "$module" mod tidy
	tar -C "$work" -czf "dist/sluice-go-$version.tar.gz" "sluice-go-$version"
}

# The binaries are static, so one wheel serves both glibc and musl.
while read -r os arch cpu tag; do
	binary=$(echo dist/sluice_"$os"_"$arch"*/sluice)
	wheel_for "$binary" "$tag" >/dev/null
	npm_for "$binary" "$os" "$cpu"
done <<'PLATFORMS'
linux amd64 x64 manylinux2014_x86_64.musllinux_1_1_x86_64
linux arm64 arm64 manylinux2014_aarch64.musllinux_1_1_aarch64
darwin amd64 x64 macosx_12_0_x86_64
darwin arm64 arm64 macosx_12_0_arm64
PLATFORMS

go_sdk
bin/release image "$version" "$work/image"
tar -C "$work/image" -cf "dist/sluice-$version-image.tar" oci-layout index.json blobs
cp "$licences" dist

bin/helm package --destination "$work" deploy/helm/sluice >/dev/null
mv "$work/sluice-$version.tgz" "dist/sluice-$version-chart.tgz"
# Only the files that Git has, so that nobody's secrets/ is shipped. Two of them are links, which cp follows.
mkdir "$work/sluice-compose"
git ls-files -z deploy/compose | xargs -0 -I{} cp {} "$work/sluice-compose"
tar -C "$work" -czf "dist/sluice-$version-compose.tar.gz" sluice-compose

rm -rf dist/sluice_linux_* dist/sluice_darwin_* dist/artifacts.json dist/metadata.json dist/config.yaml
(cd dist && shasum -a 256 -- *) >"$work/SHA256SUMS"
mv "$work/SHA256SUMS" dist
