#!/usr/bin/env bash
# Sourced by .ci/run and .ci/quick. Puts the checks' tools in bin/, and takes missing programs from Debian.

export GOBIN=$PWD/bin
export PATH=$GOBIN:$PATH

# install_tools returns once the tests have what they need. The rest arrives meanwhile: see await_tools.
install_tools() {
  local debian conda grpcurl
  xargs -P 0 -n 1 go install <<TOOLS &
github.com/bufbuild/buf/cmd/buf@v1.75.0
github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0
google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2
google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12
TOOLS
  installing=$!
  install_from_debian &
  debian=$!
  go install github.com/fullstorydev/grpcurl/cmd/grpcurl@v1.9.4 &
  grpcurl=$!
  install_from_conda &
  conda=$!
  xargs -P 0 -I {} npm --prefix {} ci --ignore-scripts --no-audit --no-fund <<<$'examples/typescript\ntest/browser'
  wait "$debian"
  wait "$grpcurl"
  wait "$conda"
} >&2

await_tools() { wait "$installing"; }

# The test of rollouts runs a real API server and controller manager, and those of S3 a real server.
install_from_conda() {
  [ -x "$GOBIN/s3/bin/minio" ] || micromamba create -y -q -p "$GOBIN/s3" -c conda-forge minio-server=2025.01.20.14.49.07
  [ -x "$GOBIN/kubernetes/bin/kubectl" ] ||
    micromamba create -y -q -p "$GOBIN/kubernetes" -c conda-forge kubernetes-server=1.34.3 kubernetes-client=1.34.3 etcd
}

install_from_debian() {
  local program missing=()
  for program in chromium curl jq kcat promtool python3 shellcheck; do
    command -v "$program" >/dev/null || missing+=("$program")
  done
  compgen -G '/usr/lib/postgresql/*/bin/postgres' >/dev/null || missing+=(postgresql)
  if [ ${#missing[@]} -gt 0 ]; then
    apt-get update -qq
  fi
  for program in "${missing[@]}"; do
    if [ "$program" = promtool ]; then
      unpack_promtool
    else
      DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$program"
    fi
  done
}

# Installing the package would also start a Prometheus server.
unpack_promtool() (
  mkdir -p "$GOBIN" && cd "$GOBIN" || exit
  apt-get download -qq prometheus
  dpkg-deb --fsys-tarfile prometheus_*.deb | tar -x --strip-components=3 ./usr/bin/promtool
  rm prometheus_*.deb
)
