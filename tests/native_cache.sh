#!/bin/bash
# Stands in for clang-19 in tests; see native_cache.py. It lies in its cache's folder, beside a link to the real one.
# tallyhost-compile runs clang in a folder NAME.work that holds all its input, so that folder's content is the key.
set -euo pipefail
cache=${0%/*}
[[ $PWD == *.work ]] || exec "$(readlink "$cache/real")" "$@"

inputs=$(find . -type f | LC_ALL=C sort)
key=$({ printf '%s\0' "$@" && ulimit -v -t && xargs -d '\n' sha256sum <<<"$inputs"; } | sha256sum)
kept=$cache/${key%% *}.tar.gz
if [[ -f $kept ]] && gzip --test "$kept" 2>/dev/null; then
  touch "$kept"
  exec tar --extract --gzip --file "$kept"
fi

"$(readlink "$cache/real")" "$@"
{
  find . -type f | grep -vxF "$inputs" | tar --create --use-compress-program 'gzip -1' --file "$kept.$$" --files-from - &&
    mv "$kept.$$" "$kept"
} 2>/dev/null || rm -f "$kept.$$"
