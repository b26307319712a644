# shellcheck shell=bash
# Shared by the cluster benchmarks: a temporary cluster, a load run on it, and the check of that run.
set -euo pipefail

wex=${WEX:-$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../wex}
work_directory=
load_pid=
frozen_pid=

# Prints the comment at the top of the calling script.
print_help() {
  sed -n '2,/^$/s/^# \?//p' "$0"
  cat <<'HELP'

Environment:
  CLUSTER_OPTIONS  more options for wex cluster start, such as "--gateways 11"
  LOAD_OPTIONS     more options for wex load, such as "--resting-orders 2000000"
  WEX              the wex command of another build, to measure that one
  LOAD_WEX         the wex command that runs the load (default: the same), to compare two builds under one generator
  SKIP_CHECK       1 omits wex check, for experiments; such a run is not a valid result
  TMPDIR           where the journals and histories go (default: /tmp); it should be on a disk
HELP
}

exit_with_error() {
  echo "$(basename "$0"): $1" >&2
  exit 1
}

# Scales $1, a figure for 32 cores, down to this machine.
scale_to_cores() {
  local core_count
  core_count=$(nproc)
  echo $(($1 * (core_count < 32 ? core_count : 32) / 32))
}

start_cluster() {
  local options
  command -v jq >/dev/null || exit_with_error "jq is not installed"
  read -ra options <<<"${CLUSTER_OPTIONS:-}"
  work_directory=$(mktemp -d -t wex-benchmark.XXXXXX)
  run_cluster_command start "$@" "${options[@]}" >&2
}

run_cluster_command() {
  "$wex" cluster "$@" --dir "$work_directory/cluster"
}

start_load() {
  local options
  read -ra options <<<"${LOAD_OPTIONS:-}"
  "${LOAD_WEX:-$wex}" load --dir "$work_directory/cluster" --output "$work_directory/run" "$@" "${options[@]}" \
    >"$work_directory/summary.txt" &
  load_pid=$!
}

# Starts the surge profile at rate $1, or if that is empty at the rate for this machine, for $2 seconds.
start_surge() {
  start_load --profile surge --rate "${1:-$(scale_to_cores 1500000)}" --seconds "$2" --subscribers "${SUBSCRIBERS:-2500}"
}

wait_for_first_order() {
  until [[ -f $work_directory/run/run.json ]]; do
    kill -0 "$load_pid" 2>/dev/null || exit_with_error "wex load ended before its first order"
    sleep 0.1
  done
}

# Waits for the load, checks its history, and prints its summary. Fails unless the check is clean.
finish_load() {
  local status=0
  wait "$load_pid" || status=$?
  load_pid=
  if ((status == 0)) && [[ ${SKIP_CHECK:-} != 1 ]]; then
    "$wex" check "$work_directory/run" --dir "$work_directory/cluster" >&2 || status=$?
  fi
  cat "$work_directory/summary.txt"
  return "$status"
}

query_summary() {
  jq --raw-output "$@" "$work_directory/run/summary.json"
}

remove_cluster() {
  if [[ -n $frozen_pid ]]; then
    kill -CONT "$frozen_pid" || true
  fi
  if [[ -n $load_pid ]] && kill "$load_pid" 2>/dev/null; then
    wait "$load_pid" || true
  fi
  if [[ -n $work_directory ]]; then
    [[ ! -f $work_directory/cluster/cluster.toml ]] || run_cluster_command stop >&2
    rm -r "$work_directory"
    work_directory=
  fi
}

if [[ ${1:-} == -* ]]; then
  print_help
  [[ $1 == -h || $1 == --help ]] || exit_with_error "unknown option $1"
  exit 0
fi
trap remove_cluster EXIT
