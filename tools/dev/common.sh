# shellcheck shell=bash
# Settings and helpers for all commands of ./dev.

cache=${XDG_CACHE_HOME:-$HOME/.cache}/tallyhost
conda_env=$cache/env

say() { printf '\n==> %s\n' "$*"; }

die() {
  printf 'dev: %s\n' "$*" >&2
  exit 1
}

# The conda environment stays off PATH, where its programs would shadow the system's.
python_tool() { "$conda_env/bin/python" -m "$@"; }

# One job a core, and one for each 1.5 GiB of the memory that this machine or container has free.
fitting_jobs() {
  local cores memory_kib quota period cap
  cores=$(nproc)
  memory_kib=$(awk '/^MemAvailable:/ {print $2}' /proc/meminfo)
  if [[ -r /sys/fs/cgroup/cpu.max ]] && read -r quota period </sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
    cores=$((quota < cores * period ? (quota + period - 1) / period : cores))
  fi
  if [[ -r /sys/fs/cgroup/memory.max ]] && read -r cap </sys/fs/cgroup/memory.max && [[ $cap != max ]]; then
    memory_kib=$((cap / 1024 < memory_kib ? cap / 1024 : memory_kib))
  fi
  local by_memory=$((memory_kib / (1536 * 1024)))
  echo $((by_memory < 1 ? 1 : by_memory < cores ? by_memory : cores))
}

jobs=${JOBS:-$(fitting_jobs)}

# configure FOLDER [SANITIZERS]
configure() {
  cmake -B "$1" -G Ninja --log-level=WARNING -DTH_SANITIZE="${2:-}" -DTH_CONDA_PREFIX="$conda_env" \
    -DTH_TEST_JOBS="$jobs" >/dev/null
}

# build FOLDER TARGET...
build() { ninja -C "$1" -j "$jobs" "${@:2}"; }

build_product() {
  say "Building with $jobs jobs"
  configure build
  build build product "$@"
}
