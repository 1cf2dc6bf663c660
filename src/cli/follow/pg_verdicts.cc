#include "cli/follow/pg_verdicts.h"

#include "base/contains.h"
#include "base/hash.h"

namespace th::follow {
namespace {

using Parts = std::span<const PgLook::Part>;

constexpr std::size_t kMostNamedParts = 8;

// It does not depend on the order.
std::uint64_t hash_of(Parts parts, std::uint32_t PgLook::Part::* field) {
  std::uint64_t hash = 0;
  for (const PgLook::Part& part : parts) hash += checksum(fmt::format("{} {}", part.id, part.*field));
  return hash;
}

// Those that `before` may have known come first. A new one has a greater id, unless it is an older table that has been
// attached. That has the younger link.
std::vector<PgLook::Part> known_first(const PgLook& now, const PgCatalogHash& before) {
  std::vector<PgLook::Part> parts = now.parts;
  std::ranges::sort(parts, {}, [&](const PgLook::Part& part) {
    return std::tuple(part.id != now.table, part.id > before.last_part, ~now.snapshot.age_of(part.link));
  });
  return parts;
}

// What has happened to the partitions that `before` knew.
struct KnownParts {
  KnownParts(const PgCatalogHash& before, const PgLook& now) {
    std::vector<PgLook::Part> known = known_first(now, before);
    known.resize(std::min<std::size_t>(before.parts, known.size()));
    one_has_gone = hash_of(known, &PgLook::Part::id) != before.ids_hash;
    one_is_attached_again = hash_of(known, &PgLook::Part::link) != before.links_hash;
    one_has_another_file = hash_of(known, &PgLook::Part::file) != before.files_hash;
  }

  bool one_has_gone = false;
  bool one_is_attached_again = false;
  bool one_has_another_file = false;
};

bool has_later_file(const PgLook::Part& part) { return part.file != 0 && part.file != part.id; }

Result<> check_columns_kept(const PgCatalogHash& before, const PgLook& now, const Schema& schema) {
  for (const Column& column : schema.columns) {
    const auto number = before.numbers.find(column.id);
    if (number != before.numbers.end() && std::ranges::count(now.columns, number->second, &PgLook::Column::number) == 0)
      return broken_off("the column {} of {} has been dropped", column.name, now.name);
  }
  return {};
}

// As if the columns that have been dropped here had never been followed. If one has changed there too, the hash
// differs.
PgCatalogHash without_holes(PgCatalogHash before, const PgLook& now, const Schema& schema) {
  for (const Column& column : schema.columns) {
    const auto number = column.is_hole() ? before.numbers.extract(column.id) : PgNumbers::node_type();
    const auto theirs = std::ranges::find(now.columns, number ? number.mapped() : 0, &PgLook::Column::number);
    if (theirs != now.columns.end()) before.columns_hash -= checksum(theirs->versions, theirs->number);
  }
  return before;
}

Result<> judge_new_part(const PgLook& now, const PgLook::Part& part) {
  if (part.was_attached || !part.unlogged.empty()) return needs_copy("{} has been attached to {}", part.name, now.name);
  if (has_later_file(part)) return needs_copy("{} has been truncated or written anew", part.name);
  return {};
}

}  // namespace

PgCatalogHash PgCatalogHash::of(const PgLook& look, const Schema& schema, const PgColumns& columns) {
  PgCatalogHash hash{.table = look.table,
                     .numbers = columns.numbers(schema),
                     .key = columns.key ? columns.key->id : 0,
                     .publication_hash = checksum(look.publication),
                     .parts = static_cast<std::uint32_t>(look.parts.size()),
                     .ids_hash = hash_of(look.parts, &PgLook::Part::id),
                     .links_hash = hash_of_links(look),
                     .files_hash = hash_of(look.parts, &PgLook::Part::file)};
  for (const std::optional<PgLook::Column>& column : columns.theirs)
    if (column) hash.columns_hash += checksum(column->versions, column->number);
  for (const PgLook::Part& part : look.parts) hash.last_part = std::max(hash.last_part, part.id);
  return hash;
}

Result<> judge_columns(const PgCatalogHash& last, const PgLook& now, const Schema& schema) {
  const PgCatalogHash before = without_holes(last, now, schema);
  if (now.table != before.table) return broken_off("the table there has been dropped, or dropped and made again");
  TH_TRY(check_columns_kept(before, now, schema));
  const auto after = PgCatalogHash::of(now, schema, PgColumns::match(schema, now, before.numbers));
  if (after.numbers != before.numbers) return needs_copy("other columns of {} are to be followed", now.name);
  if (after.columns_hash != before.columns_hash)
    return needs_copy("a followed column of {}, or its type, has been altered", now.name);
  if (after.key != before.key) return needs_copy("{} has lost its unique index", now.name);
  if (after.publication_hash != before.publication_hash)
    return needs_copy("the publication of {} has been changed", now.name);
  return {};
}

Result<> judge_look(const PgCatalogHash& before, const PgLook& now, const Schema& schema) {
  const Result<> columns = judge_columns(before, now, schema);
  const KnownParts known(before, now);
  if (known.one_has_gone && (columns || columns.error().reason == kNeedsCopy))
    return needs_copy("a partition of {} has been dropped or detached", now.name);
  TH_TRY(columns);
  if (known.one_has_another_file || known.one_is_attached_again)
    return needs_copy("{} or a partition has been truncated, written anew or attached again", now.name);
  for (const PgLook::Part& part : new_parts(before, now)) TH_TRY(judge_new_part(now, part));
  return {};
}

bool has_lost_partition(const PgCatalogHash& before, const PgLook& now) { return KnownParts(before, now).one_has_gone; }

std::uint64_t hash_of_links(const PgLook& look) { return hash_of(look.parts, &PgLook::Part::link); }

bool may_be_pruned(const PgCatalogHash& before, const PgLook& now) {
  const KnownParts known(before, now);
  return now.is_partitioned && (known.one_has_gone || known.one_has_another_file || known.one_is_attached_again ||
                                std::ranges::any_of(new_parts(before, now), has_later_file));
}

Result<> judge_rows(const PgCatalogHash& before, const PgLook& now, const PgRowSums& sums) {
  if (has_lost_partition(before, now)) return sums.logged == sums.copied ? Result<>() : partition_gone(now);
  const std::int64_t gone = std::max<std::int64_t>(sums.logged.rows - sums.copied.rows, 0) + sums.lacked_rows;
  if (gone > 0)
    return broken_off("a partition of {} has been truncated, or emptied while it was detached: {} rows have gone",
                      now.name, gone);
  const KnownParts known(before, now);
  if (!known.one_is_attached_again || sums.logged == sums.copied) return {};
  if (!known.one_has_another_file && std::ranges::none_of(new_parts(before, now), has_later_file)) return {};
  return broken_off(
      "a partition of {} has got other rows while it was detached, and one has been truncated or written anew, so "
      "nothing shows that no rows have gone",
      now.name);
}

std::vector<PgLook::Part> new_parts(const PgCatalogHash& before, const PgLook& now) {
  const std::vector<PgLook::Part> parts = known_first(now, before);
  return {parts.begin() + std::min<std::ptrdiff_t>(before.parts, std::ssize(parts)), parts.end()};
}

// The transaction that makes a table can truncate it within its first file. The link may be from a savepoint of that,
// which has a later id.
Result<> judge_partition(const PgLook& now, std::uint32_t partition, std::uint32_t transaction) {
  const auto part = std::ranges::find(now.parts, partition, &PgLook::Part::id);
  if (part == now.parts.end()) return partition_gone(now);
  if (now.snapshot.age_of(part->link) > now.snapshot.age_of(transaction)) return {};
  return needs_copy("{} may have been made and filled in one transaction", part->name);
}

Result<> judge_lack(const PgLook& now, std::string_view column) {
  std::vector<std::string> fixes;
  for (const PgLook::Part& part : now.parts)
    if (!part.has_full_identity) fixes.push_back(fmt::format("ALTER TABLE {} REPLICA IDENTITY FULL;", part.name));
  if (fixes.empty()) return needs_copy("a change of {} lacks the value of {}", now.name, column);
  if (fixes.size() > kMostNamedParts) {
    fixes.resize(kMostNamedParts);
    fixes.emplace_back("and so on for each partition");
  }
  return fail(Code::conflict, kSourceGap,
              "a change of {} lacks the value of {}, which its replica identity did not include. The same command "
              "copies the table anew once you have run: {}",
              now.name, column, fmt::to_string(fmt::join(fixes, " ")));
}

Result<> judge_log(const PgLogRange& log, Lsn position, Lsn known_end) {
  if (known_end > log.end) return gone_back();
  if (log.start && *log.start <= position) return {};
  const char* const loss =
      log.start ? "PostgreSQL's log starts after the table's position" : "PostgreSQL has lost the slot";
  return log.has_restarted ? broken_off("{}, and it has been restarted or restored", loss) : needs_copy("{}", loss);
}

Duration PgCopyBudget::take(std::int64_t now_us) {
  constexpr std::int64_t kDistanceUs = kDistance / 1us;
  spent_to_us = std::clamp(spent_to_us, now_us - kBurst * kDistanceUs, now_us) + kDistanceUs;
  return std::chrono::microseconds(std::max<std::int64_t>(spent_to_us - now_us, 0));
}

}  // namespace th::follow
