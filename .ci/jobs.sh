#!/usr/bin/env bash
# Sourced by .ci/run and .ci/quick, which print jobs for .ci/lanes. A job is of one of four kinds:
#
#   spreads   runs many packages at once, on all cores
#   crowds    keeps a dozen processes under steady load
#   waits     mostly waits for processes and timers
#   computes  has no real timers, and so can give way to all others

# shellcheck disable=SC2034 # The scripts that source this use it.
crowding_tests='^Test(AHotRegionOfRealNodes|RaftStores|Chaos$|TwentyThousandSubscriptions|CrashesLoseNoRegion|StoppedStoresAreTakenOver|ThirdPartyBrowserFindsTrouble|UpgradeOnKubernetes)'
crowding_packages=(./test/independent ./internal/sim)
# The longest come first.
computing_packages=(
  ./internal/consensus/{raftsim,recoverymodel} ./internal/feed/feedsim
  ./internal/replica/{regiontree,state,regionmap,plan/planmodel} ./internal/sim/ledger ./internal/planner
  ./sdk/internal/{choice,topology} ./internal/replica/{shardplan,sizeindex,keytree} ./internal/consensus/quorumtime
)
tags=known,thirdparty,upgrade

# collect_seldom is for what computes, and mostly has a small heap. Without the limit, a starved collector lets one grow without end.
collect_seldom() { export GOGC=400 GOMEMLIMIT=3GiB; }

# kind_of PACKAGE prints the kind of the jobs that test it.
kind_of() {
  if [[ " ${crowding_packages[*]} " == *" $1 "* ]]; then
    echo crowds
  elif [[ " ${computing_packages[*]} " == *" $1 "* ]]; then
    echo computes
  else
    echo waits
  fi
}

# jobs_of KIND turns the commands on its input into jobs.
jobs_of() { awk -v kind="$1" '{ print kind, $0 }'; }

modules() { git ls-files '*go.mod' | xargs dirname; }

# tested [FLAG] PACKAGE... prints the folders of those that have tests.
tested() { go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' "$@" | sed "s|^$(pwd -P)|.|"; }

# shards PATTERN FLAG PACKAGE... prints jobs for the tests that match, built with this flag, about in the order of the packages.
shards() {
  local pattern=${1:?} flag=$2
  shift 2
  # The first compiles what they share. Both give way to the jobs that are running already.
  nice -n 5 go list "$flag" -export -deps "$@" >/dev/null
  tested "$flag" "$@" | nice -n 5 xargs -r -P $(($(nproc) / 4 + 1)) -n 1 .ci/shards "${built:?}/$flag" "$pattern" "$flag"
}

# job_of_planted PATCH COMMAND prints a job of the kind of the package that catches the patch.
job_of_planted() { echo "$(kind_of "$(sed -n 's/^Caught by: go test \(\S*\).*/\1/p' "$1")") $2"; }

lint_scripts() {
  jobs_of computes <<'JOBS'
buf lint
git grep -lE '^#!.*[/ ](ba)?sh$' | xargs shellcheck --external-sources
test/browser/node_modules/.bin/tsc -p test/browser
git ls-files '*.js' '*.ts' | xargs test/browser/node_modules/.bin/oxlint --deny-warnings
JOBS
}

# run_jobs COMMAND... runs the jobs that it prints. If it fails, its log becomes that of a job that fails.
run_jobs() {
  # Gigabytes of binaries on their way to the disk would hold up the tests' syncs.
  built=$(mktemp -d "${CI_TMPDIR:-/dev/shm}/built.XXXX") disk=$(mktemp -d)
  trap 'rm -rf "$built" "$disk"' EXIT
  echo "== installing and building"
  (
    exec 2>"$built/log"
    trap '(($? == 0)) || echo "waits grep -v \"^go: downloading\" $built/log; false # Installing and building"' EXIT
    "$@"
  ) | .ci/lanes
}
