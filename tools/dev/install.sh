# shellcheck shell=bash disable=SC2154
# Installs the packages of tools/packages/ that are missing.

missing_debian_packages() {
  comm -23 <(sort -u "$@") \
    <(dpkg-query -W -f '${db:Status-Status} ${Package}\n' | awk '$1 == "installed" {print $2}' | sort -u)
}

# A line is a name, or name=version for any release that starts with that version.
missing_conda_packages() {
  local name version
  while IFS='=' read -r name version; do
    compgen -G "$conda_env/conda-meta/$name-${version:-[0-9]}*.json" >/dev/null || echo "$name${version:+=$version}"
  done <tools/packages/conda.txt
}

conda_client() {
  local client
  for client in micromamba mamba conda "${MAMBA_EXE:-}" "${CONDA_EXE:-}"; do
    command -v "$client" && return
  done
  die "a conda client is needed and none was found. Install micromamba (or mamba, or conda), put it on PATH, and run this again."
}

install_debian() {
  local as_root=()
  if ((EUID != 0)); then
    command -v sudo >/dev/null || die "sudo is not installed. As root, run: apt-get install $*"
    as_root=(sudo)
  fi
  say "Installing from Debian: $*"
  "${as_root[@]}" apt-get -qq update
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300 install \
    --no-install-recommends "$@" >/dev/null
}

install_conda() {
  local verb=create wanted
  [[ ! -d $conda_env/conda-meta ]] || verb=install
  mapfile -t wanted <tools/packages/conda.txt
  say "Installing from conda-forge into $conda_env: ${*:2}"
  "$1" "$verb" --yes --prefix "$conda_env" --override-channels --channel conda-forge "${wanted[@]}"
}

# Only tests need these. Node.js comes from conda-forge.
install_missing_npm_packages() {
  local name missing=()
  while read -r name; do
    [[ -f $cache/npm/node_modules/$name/package.json ]] || missing+=("$name")
  done <tools/packages/npm.txt
  ((${#missing[@]} > 0)) || return 0
  say "Installing from npm into $cache/npm: ${missing[*]}"
  PATH=$conda_env/bin:$PATH npm install --prefix "$cache/npm" --ignore-scripts --no-audit --no-fund "${missing[@]}"
}

# install_missing DEBIAN_LIST...
install_missing() {
  [[ $(uname -sm) == "Linux x86_64" ]] || die "Tallyhost runs on x86-64 Linux, and this is $(uname -sm)."
  command -v dpkg-query >/dev/null || die "./dev needs Debian 12. A bundle made there runs without it."
  local debian conda client
  mapfile -t debian < <(missing_debian_packages "$@")
  mapfile -t conda < <(missing_conda_packages)
  ((${#conda[@]} == 0)) || client=$(conda_client)
  ((${#debian[@]} == 0)) || install_debian "${debian[@]}"
  ((${#conda[@]} == 0)) || install_conda "$client" "${conda[@]}"
}
