# shellcheck shell=bash disable=SC2154
# Makes build/bundle/. Its toolchain/ is needed only to build or deploy services, and is remade only when it changes.

bundle=build/bundle
llvm=/usr/lib/llvm-19

# The shared libraries that these programs need, but for the C library's own.
libraries_of() {
  ldd "$@" | awk '$2 == "=>" && $1 !~ /^lib(c|m|dl|rt|pthread|resolv)\.so/ {print $3}' | sort -u
}

# copy_notices FOLDER PATH...: the copyright files of the Debian packages that own the paths.
copy_notices() {
  local path package
  mkdir -p "$1/licenses"
  for path in "${@:2}"; do
    path=$(realpath "$path")
    printf '%s\n' "$path" "${path#/usr}"
  done | { xargs dpkg-query --search 2>/dev/null || true; } | cut -d: -f1 | sort -u | while read -r package; do
    [[ ! -f /usr/share/doc/$package/copyright ]] || cp "/usr/share/doc/$package/copyright" "$1/licenses/$package"
  done
}

# copy_conda_notices FOLDER: the licences of the conda packages that own the libraries in FOLDER/lib.
copy_conda_notices() {
  local library package records=("$conda_env"/conda-meta/*.json)
  for library in "$1"/lib/*; do echo "\"lib/${library##*/}\""; done | grep -lFf - "${records[@]}" |
    xargs grep -hoP '"extracted_package_dir": "\K[^"]+' | while read -r package; do
    [[ ! -d $package/info/licenses ]] || cp -rT "$package/info/licenses" "$1/licenses/${package##*/}"
  done
}

# copy_programs FOLDER PROGRAM...: into bin/, with their libraries in lib/. An RPATH, unlike a RUNPATH, also serves
# the libraries' own needs.
copy_programs() {
  local program libraries
  mkdir -p "$1/bin" "$1/lib"
  mapfile -t libraries < <(libraries_of "${@:2}")
  cp -L "${libraries[@]}" "$1/lib/"
  copy_notices "$1" "${libraries[@]}"
  for program in "${@:2}"; do
    strip --strip-debug -o "$1/bin/${program##*/}" "$program"
    # shellcheck disable=SC2016
    patchelf --force-rpath --set-rpath '$ORIGIN/../lib' "$1/bin/${program##*/}"
  done
}

bundle_toolchain() {
  local to=$bundle/toolchain stamp name
  stamp=$({ xargs dpkg-query -W <tools/packages/debian.txt && cat tools/dev/bundle.sh; } | sha256sum)
  [[ $(cat "$to/stamp" 2>/dev/null) != "$stamp" ]] || return 0
  rm -rf "$to"
  copy_programs "$to" "$llvm/bin/"{clang,clang-query,lld}
  for name in clang-19 clang++-19; do ln -s clang "$to/bin/$name"; done
  ln -s clang-query "$to/bin/clang-query-19"
  for name in ld.lld ld.lld-19 wasm-ld wasm-ld-19; do ln -s lld "$to/bin/$name"; done

  mkdir -p "$to/lib/clang/19/"{include,lib} "$to/include/simde" "$to/sysroot/"{include,lib}
  find "$llvm/lib/clang/19/include/" -maxdepth 1 -name '*.h' \
    ! -regex '.*/\(arm_\|riscv\|opencl\|altivec\|hexagon\|hvx\|vecintrin\|__clang_\(cuda\|hip\)\)[^/]*' \
    -exec cp -t "$to/lib/clang/19/include" {} +
  cp -rL "$llvm/lib/clang/19/lib/wasi" "$to/lib/clang/19/lib/"
  cp -r /usr/include/simde/*.h /usr/include/simde/wasm "$to/include/simde/"
  cp -rL /usr/include/wasm32-wasi "$to/sysroot/include/"
  cp -rL /usr/lib/wasm32-wasi "$to/sysroot/lib/"
  echo '--sysroot=<CFGDIR>/../sysroot' >"$to/bin/wasm32-unknown-wasi.cfg"
  copy_notices "$to" "$llvm/bin/"{clang,clang-query,lld} /usr/include/simde/hedley.h /usr/lib/wasm32-wasi/libc{,++}.a
  echo "$stamp" >"$to/stamp"
}

assemble_bundle() {
  local example
  mkdir -p "$bundle"
  find "$bundle" -mindepth 1 -maxdepth 1 ! -name toolchain -exec rm -rf {} +
  bundle_toolchain
  copy_programs "$bundle" build/bin/{tallyhost,tallyhost-compile,tallyhost-follow,tallybench}
  copy_programs "$bundle/parquet" build/bin/tallyhost-parquet
  copy_conda_notices "$bundle/parquet"
  project_files sdk examples docs packaging clients CHANGELOG.md 'LICENSE*' | grep -Ev 'CMakeLists.txt|^sdk/test/|_(test|bench)\.cc' | xargs cp --parents -t "$bundle"
  mv "$bundle/packaging/README.bundle.md" "$bundle/README.md"
  python3 tools/dev/bundle_docs.py "$bundle" .
  mkdir -p "$bundle/sdk/include/boost" "$bundle/services"
  cp -r /usr/include/boost/pfr* "$bundle/sdk/include/boost/"
  copy_notices "$bundle" /usr/include/boost/pfr.hpp
  for example in examples/*/; do cp "build/services/$(basename "$example").wasm" "$bundle/services/"; done
}

# pack TARBALL TAR_FLAG...
pack() { tar -C build --owner=0 --group=0 --transform 's/^bundle/tallyhost/S' "${@:2}" -c bundle | pigz -p "$jobs" >"$1"; }

make_bundle() {
  build_product tallybench
  say "Bundling"
  assemble_bundle
  pack build/tallyhost.tar.gz
  pack build/tallyhost-node.tar.gz --exclude bundle/toolchain --exclude bundle/parquet
  du -sh "$bundle" build/tallyhost{,-node}.tar.gz
}

# The simulator alone, for a sweep of seeds on other machines.
bundle_simulator() {
  configure build
  build build tallysim
  rm -rf build/bundle-sim
  copy_programs build/bundle-sim build/bin/tallysim
  cp -r build/bin/sim build/bundle-sim/bin/
}
