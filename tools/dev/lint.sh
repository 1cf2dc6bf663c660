# shellcheck shell=bash disable=SC2154
# Formatting and linters. Each check takes the files of its kind from those it is given.

project_files() {
  local file
  git ls-files --cached --others --exclude-standard -- "$@" | while read -r file; do
    [[ ! -f $file ]] || echo "$file"
  done
}

# on_files PATTERN COMMAND...: runs the command on the paths from standard input that match, if any do.
on_files() {
  local matching
  mapfile -t matching < <(grep -E "$1")
  ((${#matching[@]} == 0)) || "${@:2}" "${matching[@]}"
}

check_shell() { shellcheck --external-sources "$@"; }

check_python_types() {
  local sources
  mapfile -t sources < <(printf '%s\n' "$@" | grep -Ev '(^|/)tests/')
  ((${#sources[@]} == 0)) || python_tool mypy --no-error-summary "${sources[@]}"
}

check_tidy() {
  configure build
  "$conda_env/bin/python" tools/dev/tidy.py --build build --passed "$cache/tidy-passed" --jobs "$jobs" "$@"
}

# Runs every check, so that one run shows all findings.
lint_style() {
  local files status=0
  files=$(project_files "$@")
  [[ -n $files ]] || die "no file of the project matches: $*"
  on_files '\.(cc|c|h)$' clang-format-19 --dry-run --Werror <<<"$files" || status=1
  on_files '\.py$' python_tool ruff format --quiet --diff <<<"$files" || status=1
  on_files '\.py$' python_tool ruff check --quiet <<<"$files" || status=1
  on_files '\.py$' check_python_types <<<"$files" || status=1
  on_files '(\.sh|^dev|/run)$' check_shell <<<"$files" || status=1
  return "$status"
}

lint_tidy() { project_files "$@" | on_files '\.cc$' check_tidy; }

lint() {
  local status=0
  lint_style "$@" || status=1
  lint_tidy "$@" || status=1
  return "$status"
}

lint_command() {
  local path paths=()
  for path in "$@"; do paths+=("$(cd "$caller_folder" && realpath "$path")"); done
  lint "${paths[@]}"
}

format_all() {
  project_files | on_files '\.(cc|c|h)$' clang-format-19 -i
  project_files | on_files '\.py$' python_tool ruff check --quiet --select I --fix
  project_files | on_files '\.py$' python_tool ruff format --quiet
}
