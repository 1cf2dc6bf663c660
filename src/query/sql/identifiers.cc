#include "query/sql/identifiers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <re2/re2.h>

#include <algorithm>

namespace th::query {

const std::vector<std::string>& reserved_words() {
  constexpr const char* kWords =
      "all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both "
      "case cast char character check coalesce collate collation column concurrently constraint create cross "
      "current_catalog current_date current_role current_schema current_time current_timestamp current_user dec "
      "decimal default deferrable desc distinct do else end except exists extract false fetch float for foreign "
      "freeze from full grant greatest group grouping having ilike in initially inner inout int integer intersect "
      "interval into is isnull join lateral leading least left like limit localtime localtimestamp national natural "
      "nchar none normalize not notnull null nullif numeric offset on only or order out outer overlaps overlay "
      "placing position precision primary real references returning right row select session_user setof similar "
      "smallint some substring symmetric table tablesample then time timestamp to trailing treat trim true union "
      "unique user using values varchar variadic verbose when where window with xmlattributes xmlconcat xmlelement "
      "xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable ";
  static const auto* const kList = new std::vector<std::string>(absl::StrSplit(kWords, ' ', absl::SkipEmpty()));
  return *kList;
}

std::string quoted_identifier(std::string_view name) {
  static const re2::LazyRE2 kPlain{"[a-z_][a-z0-9_]*"};
  std::string own(name);
  if (re2::RE2::FullMatch(own, *kPlain) && !std::ranges::binary_search(reserved_words(), own)) return own;
  return '"' + absl::StrReplaceAll(own, {{"\"", "\"\""}}) + '"';
}

std::optional<std::vector<std::string>> read_identifiers(std::string_view text) {
  static const re2::LazyRE2 kPart{R"re(\s*(?:"((?:[^"]|"")+)"|([^\s".]+))\s*(\.?))re"};
  std::vector<std::string> parts;
  re2::StringPiece rest = text;
  for (std::string quoted, bare, dot; re2::RE2::Consume(&rest, *kPart, &quoted, &bare, &dot);) {
    parts.push_back(bare.empty() ? absl::StrReplaceAll(quoted, {{"\"\"", "\""}}) : absl::AsciiStrToLower(bare));
    if (dot.empty()) return rest.empty() ? std::optional(parts) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace th::query
