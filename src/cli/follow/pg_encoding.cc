#include "cli/follow/pg_encoding.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>

namespace th::follow {

// SQL_ASCII says nothing of the other bytes, so they are taken for UTF-8, which the reader of a cell checks.
bool PgEncoding::changes(std::string_view text) const {
  return name_ != "UTF8" && name_ != "SQL_ASCII" && !std::ranges::all_of(text, absl::ascii_isascii);
}

Result<std::optional<std::string>> PgEncoding::to_utf8(std::string_view text) {
  std::string converted;
  while (!text.empty()) {
    const std::string_view character = text.substr(0, size_of_character(static_cast<unsigned char>(text[0])));
    auto known = characters_.find(character);
    if (known == characters_.end())
      known =
          characters_.emplace(character, changes(character) ? TH_TRY(ask(character)) : std::string(character)).first;
    if (known->second.empty()) return std::nullopt;
    converted += known->second;
    text.remove_prefix(character.size());
  }
  return converted;
}

Result<> PgEncoding::convert_names(pg::Relation& relation) {
  for (pg::Relation::Column& column : relation.columns)
    if (changes(column.name)) column.name = TH_TRY(to_utf8(column.name)).value_or("");
  return {};
}

// Of the encodings that a server can convert to UTF-8, only the EUC family has characters of several bytes.
std::size_t PgEncoding::size_of_character(unsigned char first) const {
  if (absl::ascii_isascii(first) || !name_.starts_with("EUC_")) return 1;
  if (first == 0x8E && name_ == "EUC_TW") return 4;
  return first == 0x8F && name_ != "EUC_CN" ? 3 : 2;
}

Result<std::string> PgEncoding::ask(std::string_view character) {
  if (!connection_) connection_ = TH_TRY(PgConnection::open(url_, PgConnection::Use::only_sql));
  const auto rows = connection_->run("SELECT convert_from(decode('{}', 'hex'), '{}')",
                                     absl::BytesToHexString(std::string(character)), name_);
  if (!rows && rows.error().reason == kBadPgData) return "";
  return TH_TRY(rows).at(0).at(0);
}

}  // namespace th::follow
