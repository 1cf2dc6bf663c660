# shellcheck shell=bash disable=SC2154
# The commands that test. tools/testrun has the stages of ./dev test.

run_tests() {
  # Of tests/native_cache.py. The other caches bound themselves.
  [[ ! -d $cache/native ]] || find "$cache/native" -name '*.tar.gz*' -mtime +7 -delete
  JOBS=$jobs exec "$conda_env/bin/python" -m tools.testrun "$@"
}

fuzz_one() {
  local name=$1 seconds=$2 work=build-fuzz/corpus
  mkdir -p "$work/$name"
  if "build-fuzz/bin/$name" -max_total_time="$seconds" -timeout=20 -artifact_prefix="$work/$name-" "${@:3}" \
    "$work/$name" >"$work/$name.log" 2>&1; then
    echo "$name: $(tail -n 1 "$work/$name.log")"
  else
    tail -n 60 "$work/$name.log"
    return 1
  fi
}

fuzzer_names() { project_files '*_fuzz.cc' | xargs basename --suffix .cc; }

# run_built_fuzzers [SECONDS [LIBFUZZER_FLAG...]]
run_built_fuzzers() {
  export -f fuzz_one
  fuzzer_names | xargs -P "$jobs" -I NAME bash -c 'fuzz_one "$@"' bash NAME "${1:-10}" "${@:2}"
}

run_fuzzers() {
  local names
  mapfile -t names < <(fuzzer_names)
  configure build-fuzz address,undefined,fuzzer-no-link
  build build-fuzz "${names[@]}"
  run_built_fuzzers "$@"
}

run_faults() {
  build_product tallybench
  python_tool tools.faultrun local "$@"
}

run_differential() {
  build_product
  python_tool tests.differential "$@"
}
