#!/bin/bash
# Stands in for clang-19 in tests; see native_cache.py. It lies in its cache's folder, beside a link to the real one.
# tallyhost-compile runs clang in a folder NAME.work that holds all its input, so that folder's content is the key.
set -euo pipefail
cache=${0%/*}
[[ $PWD == *.work ]] || exec "$(readlink "$cache/real")" "$@"

# Other parts may be compiled beside this one, so an object counts only if the command reads it.
inputs=$(find . -type f \( -name '*.[chs]' -o -name '*.inc' \) | LC_ALL=C sort)
previous=
for word; do
  if [[ $previous == -o ]]; then
    output=$word
  elif [[ $word == *.o ]]; then
    inputs+=$'\n'$word
  fi
  previous=$word
done
key=$({ printf '%s\0' "$@" && ulimit -v -t && xargs -d '\n' sha256sum <<<"$inputs"; } | sha256sum)
kept=$cache/${key%% *}.tar.gz
if [[ -f $kept ]] && gzip --test "$kept" 2>/dev/null; then
  touch "$kept"
  exec tar --extract --gzip --file "$kept"
fi

"$(readlink "$cache/real")" "$@"
{
  tar --create --use-compress-program 'gzip -1' --file "$kept.$$" "$output" &&
    mv "$kept.$$" "$kept"
} 2>/dev/null || rm -f "$kept.$$"
