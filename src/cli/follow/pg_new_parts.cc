#include "cli/follow/pg_new_parts.h"

#include <numeric>
#include <ranges>

namespace th::follow {
namespace {

// Each is a level of the server's recursion.
constexpr std::size_t kKeysAtOnce = 200;

}  // namespace

Result<PgNewParts> PgNewParts::count(PgConnection& copying, const std::string& url, const PgLook& look,
                                     const std::vector<PgLook::Column>& key, std::span<const PgLook::Part> parts) {
  PgNewParts found(TH_TRY(PgConnection::open(url, PgConnection::Use::only_sql)), url, {look.table, key});
  for (const PgLook::Part& part : parts) {
    if (part.file != 0) found.copied_rows_[part.id] = 0;
    if (part.file != 0 && part.file != part.id) found.copied_keys_[part.id] = {};
  }
  std::vector<std::string> names(key.size());
  std::ranges::transform(key, names.begin(), &PgLook::Column::quoted);
  const std::string ids = fmt::format("ANY('{{{}}}')", fmt::join(std::views::keys(found.copied_rows_), ","));
  const auto cases = TH_TRY(copying.run(
      "SELECT string_agg(format(' WHEN %s THEN %s', coalesce(pg_get_partition_constraintdef(oid), 'true'), oid), '') "
      "FROM pg_class WHERE oid = {}",
      ids));
  found.part_of_ = fmt::format("CASE WHEN false THEN 0{} ELSE 0 END", cases.at(0).at(0));
  const std::string keys = fmt::format("{} FROM {}", fmt::join(names, ", "), look.name);
  found.columns_ = fmt::format("SELECT 0 AS \"tallyhost step\", {} WHERE false", keys);
  for (const PgLook::Column& column : key) {
    const auto domain = TH_TRY(copying.run(
        "SELECT '::' || atttypid::regtype FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE typtype = 'd' AND "
        "attrelid = {} AND attnum = {}",
        look.table, column.number));
    found.typed_ += fmt::format(", {0}{1} AS {0}", column.quoted, domain.empty() ? "" : domain[0].at(0));
  }
  TH_TRY(found.read_copy(copying, fmt::format("SELECT tableoid, {} WHERE tableoid = {}", keys, ids), key.size()));
  return found;
}

Result<> PgNewParts::read_copy(PgConnection& copying, const std::string& select, std::size_t key_columns) {
  std::vector<std::size_t> positions(key_columns);
  std::iota(positions.begin(), positions.end(), 1);
  std::ignore = TH_TRY(copying.run("{}; COPY ({}) TO STDOUT", PgEncoding::kRaw, select));
  std::string line;
  for (pg::Tuple tuple; const std::optional<std::string_view> next = TH_TRY(copying.next_line());) {
    pg::parse_copy_line(line = *next, tuple);
    const std::uint32_t part = parse_id(std::string(tuple.at(0).text));
    const std::uint64_t key = hash_key(tuple, positions);
    ++copied_rows_[part];
    copied_.add(1, key);
    if (const auto keys = copied_keys_.find(part); keys != copied_keys_.end()) keys->second.push_back(key);
  }
  for (auto& [part, keys] : copied_keys_) std::ranges::sort(keys);
  std::ignore = TH_TRY(copying.run("{}", PgEncoding::kConverted));
  return {};
}

// A partition is described before its first change. An update that moves a row to another is a delete and an insert.
Result<> PgNewParts::take(const pg::Message& message) {
  if (const auto* const relation = std::get_if<pg::Relation>(&message))
    have_changed_ = have_changed_ || copied_rows_.contains(relation->id);
  if (changes_.empties_the_table(message)) {
    unasked_.clear();
    selects_.clear();
    logged_ = {};
    put_.clear();
  }
  for (const PgKeyChanges::Step& step : changes_.take(message))
    if (have_changed_) TH_TRY(add(step));
  return {};
}

std::int64_t PgNewParts::lacked_rows() const {
  std::map<std::uint32_t, std::int64_t> spare = copied_rows_;
  return std::ranges::count_if(put_, [&](const auto& put) {
    const auto keys = copied_keys_.find(put.second);
    return keys != copied_keys_.end() ? !std::ranges::binary_search(keys->second, put.first) : --spare[put.second] < 0;
  });
}

Result<> PgNewParts::add(const PgKeyChanges::Step& step) {
  selects_ += fmt::format(" UNION ALL SELECT {}", unasked_.size());
  for (const pg::Tuple& row = *step.row; const std::size_t position : changes_.positions()) {
    const bool is_there = position < row.size() && row[position].kind == pg::Field::Kind::text;
    const std::optional<std::string> text = is_there ? TH_TRY(encoding_.to_utf8(row[position].text)) : std::nullopt;
    if (!text) return fail(Code::conflict, kBadPgData, "a change lacks a readable key");
    selects_ += ", " + TH_TRY(asking_.literal(*text));
  }
  unasked_.push_back({step.sign, step.key_hash});
  return unasked_.size() < kKeysAtOnce ? Result<>() : ask();
}

Result<> PgNewParts::ask() {
  const auto parts = TH_TRY(
      asking_.run(R"(SELECT {} FROM (SELECT "tallyhost step"{} FROM ({}{}) texts) changes ORDER BY "tallyhost step")",
                  part_of_, typed_, columns_, std::exchange(selects_, {})));
  for (std::size_t at = 0; const auto& [sign, key_hash] : std::exchange(unasked_, {})) {
    const std::uint32_t part = parse_id(parts.at(at++).at(0));
    if (part == 0) continue;
    logged_.add(sign, key_hash);
    if (sign > 0) put_[key_hash] = part;
    if (sign < 0) put_.erase(key_hash);
  }
  return {};
}

}  // namespace th::follow
