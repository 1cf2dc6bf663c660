# shellcheck shell=bash disable=SC2154
# The stages of ./dev test. With few cores the sanitizer stages cover less, and say so.

many_jobs=8

# Those of each stage that has a build-STAGE folder with all targets.
declare -A sanitizers=([asan]='address,undefined' [tsan]=thread)

# The lines in which ctest and pytest name their failures and count their tests. The summary repeats them.
closing_lines=build/closing-lines.txt

noting_closing_lines() {
  local status=0
  "$@" 2>&1 | tee "$closing_lines.all" || status=1
  grep -E '^[0-9]+% tests passed|^\s+[0-9]+ - \S+ \(|^(FAILED|ERROR) |^[0-9]+ [a-z]+.* in [0-9.]+s|^seeds [0-9]' \
    "$closing_lines.all" >>"$closing_lines" || true
  return "$status"
}

run_ctest() {
  noting_closing_lines ctest --test-dir "$1" --parallel "$jobs" --output-on-failure --no-tests=error --timeout 1800 "${@:2}"
}

# end_leftovers FOLDER: ends the processes that a test started in this folder and left running, and fails if it finds any.
end_leftovers() {
  local left
  for _ in {1..30}; do
    mapfile -t left < <(pgrep --full -- "$1/")
    ((${#left[@]} > 0)) || return 0
    sleep 1
  done
  echo "The tests left these processes running:"
  ps -o pid,args "${left[@]}"
  kill -KILL "${left[@]}"
  return 1
}

# run_pytest BUILD_FOLDER ARGUMENT...: the nodes' logs are kept only after a failure.
run_pytest() {
  local scratch status=0
  scratch=$(mktemp -d -t tallyhost-tests.XXXXXX)
  TALLYHOST_BUILD=$PWD/$1 noting_closing_lines python_tool pytest -q --durations=5 --basetemp "$scratch" "${@:2}" || status=1
  end_leftovers "$scratch" || status=1
  if ((status == 0)); then rm -rf "$scratch"; else echo "The tests' files are in $scratch"; fi
  return "$status"
}

stage_lint() { lint; }

stage_unit() { run_ctest build; }

# Each test of real processes runs a whole cluster, so it gets several cores.
stage_system() {
  local status=0
  run_pytest build -m 'not serial' -n $((jobs / 4)) || status=1
  run_pytest build -m serial
  return "$status"
}

# differential BUILD_FOLDER SEEDS TABLES: from seed 1, so that a failure belongs to the change under test.
differential() {
  noting_closing_lines python_tool tests.differential --build "$1" --seeds "$2" --tables "$3" --jobs "$jobs"
}

build_sanitized() {
  configure "build-$1" "${sanitizers[$1]}"
  build "build-$1" "$2"
}

# A stage builds again, and so shows any error that this meets.
build_ahead() {
  local stage
  renice -n 19 -p "$BASHPID"
  for stage in "${stages[@]}"; do
    [[ ! -v sanitizers[$stage] ]] || build_sanitized "$stage" all
  done
}

# The seeds leave most cores idle, so the builds of the later stages run beside them.
stage_differential() {
  local status=0
  if ((jobs > 2 * many_jobs)); then jobs=$((jobs - many_jobs)) build_ahead >/dev/null 2>&1 & fi
  differential build $((jobs < many_jobs ? jobs : many_jobs)) 16 || status=1
  wait
  return "$status"
}

run_smoke_tests() { run_pytest "$1" -m smoke -n $((jobs / many_jobs)); }

stage_bundle() {
  assemble_bundle
  pack build/tallyhost.tar.gz
  run_smoke_tests build/bundle
}

# sanitized STAGE CTEST_PATTERN: nodes run in the background, so reports go to files, and any one fails.
sanitized() {
  local folder=build-$1 reports=$PWD/build-$1/reports status=0
  rm -rf "$reports"
  mkdir -p "$reports"
  export UBSAN_OPTIONS=print_stacktrace=1 TSAN_OPTIONS=halt_on_error=1
  if ((jobs >= many_jobs)); then
    build_sanitized "$1" all
    run_ctest "$folder" -R "$2"
  else
    echo "With fewer than $many_jobs jobs, only tests of real processes run under ${sanitizers[$1]}."
    build_sanitized "$1" product
  fi
  export ASAN_OPTIONS=log_path=$reports/asan TALLYHOST_SANITIZED=1
  UBSAN_OPTIONS+=:log_path=$reports/ubsan TSAN_OPTIONS+=:log_path=$reports/tsan
  run_smoke_tests "$folder" || status=1
  if [[ $1 == asan ]]; then differential "$folder" $((jobs < many_jobs ? 1 : many_jobs / 2)) 4 || status=1; fi
  find "$reports" -type f -exec cat {} +
  [[ -z $(ls "$reports") && $status == 0 ]]
}

stage_asan() { sanitized asan .; }

# The other modules' tests run on one thread.
stage_tsan() { sanitized tsan '^(os|sandbox)'; }

# With a fixed seed, so that a failure belongs to the change under test. ./dev fuzz explores.
stage_fuzz() { run_fuzzers 5 -seed=1; }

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

# run_fuzzers [SECONDS [LIBFUZZER_FLAG...]]
run_fuzzers() {
  local names
  mapfile -t names < <(project_files '*_fuzz.cc' | xargs basename --suffix .cc)
  configure build-fuzz address,undefined,fuzzer-no-link
  build build-fuzz "${names[@]}"
  export -f fuzz_one
  printf '%s\n' "${names[@]}" | xargs -P "$jobs" -I NAME bash -c 'fuzz_one "$@"' bash NAME "${1:-10}" "${@:2}"
}

# Runs every stage even if one fails.
run_tests() {
  local stages=("$@") stage began status summary=() failed=0
  if (($# == 0)); then
    stages=(lint unit system differential bundle asan)
    if ((jobs >= many_jobs)); then
      stages+=(tsan fuzz)
    else
      summary+=("not run, with fewer than $many_jobs jobs: ./dev test tsan fuzz")
    fi
  fi
  for stage in "${stages[@]}"; do
    declare -F "stage_$stage" >/dev/null || die "there is no stage called $stage"
  done
  build_product all
  for stage in "${stages[@]}"; do
    say "Stage $stage"
    began=$SECONDS
    : >"$closing_lines"
    set +e
    (
      set -e
      "stage_$stage"
    )
    status=$?
    set -e
    ((status == 0)) || failed=1
    summary+=("$stage: $( ((status == 0)) && echo passed || echo FAILED) in $((SECONDS - began)) s")
    mapfile -t -O "${#summary[@]}" summary <"$closing_lines"
  done
  say "Summary, after $SECONDS s with $jobs jobs"
  printf '%s\n' "${summary[@]}"
  return "$failed"
}

run_faults() {
  build_product tallybench
  python_tool tools.faultrun local "$@"
}

run_differential() {
  build_product
  python_tool tests.differential "$@"
}
