#include "partition/deleted_versions.h"

#include <cstring>

#include "base/codec.h"
#include "base/hash.h"

namespace th {
namespace {

using enum DeletedVersions::Position;
using Scope = DeletedVersions::Scope;

// Looked up and stored together. Their decoded cells take 6 MiB, as one slice of a write does.
constexpr std::size_t kRowsAtOnce = 65536;

using KeyHash = std::array<std::int64_t, 2>;
using Version = std::optional<std::int64_t>;  // A null is lower than every value, as in is_newer().

struct Versioned {
  KeyHash hash{};
  Version version;
  auto operator<=>(const Versioned&) const = default;
};

// The row at `index` of some list is stored at `place`.
struct Found {
  rows::Place place;
  std::size_t index = 0;
  Version version;  // The stored one.
};

Version version_in(const Value& cell) {
  const auto* number = std::get_if<std::int64_t>(&cell);
  return number != nullptr ? Version(*number) : std::nullopt;
}

// It is stored, and so fixed for ever. The ids keep tables apart, and the versions of different columns.
template <class CellAt>
Result<KeyHash> hash_of(const rows::Shape& shape, Scope scope, CellAt cell_at) {
  Bytes bytes;
  abi::Writer writer(bytes);
  writer.put((scope.first_generation ? scope.first_generation : shape.table).value);
  writer.put(shape.schema.version_by.value);
  for (const std::uint32_t position : shape.primary_key) {
    const Value cell = TH_TRY(Result<Value>(cell_at(position)));
    if (const auto* text = std::get_if<std::string_view>(&cell)) {
      writer.put(*text);
    } else {
      writer.put(std::get<std::int64_t>(cell));
    }
  }
  if (scope.truncation != 0) writer.put(scope.truncation);
  KeyHash hash;
  std::memcpy(hash.data(), sha256(bytes).data(), sizeof hash);
  return hash;
}

Result<std::vector<Versioned>> versions_of(const rows::Shape& shape, Scope scope, const RowBatch& batch) {
  std::vector<Versioned> rows;
  for (std::uint32_t index = 0; index < batch.rows(); ++index) {
    const std::span<const Value> row = batch.row(index);
    const KeyHash hash = TH_TRY(hash_of(shape, scope, [&](std::uint32_t position) { return row[position]; }));
    rows.push_back({hash, shape.version ? version_in(row[*shape.version]) : Version()});
  }
  return rows;
}

Result<Version> version_at(rows::RowReader& reader, rows::Place place, std::optional<std::uint32_t> position) {
  return position ? version_in(TH_TRY(reader.cell(place, *position))) : Version();
}

// The rows of the batch whose primary keys are stored, with the stored value at `position`.
Result<std::vector<Found>> find_versions(rows::Table& table, const RowBatch& batch,
                                         std::optional<std::uint32_t> position) {
  std::vector<Found> found;
  if (table.unused()) return found;
  const std::vector<rows::Match> matches = TH_TRY(rows::find_rows(table.version(), *table.locators(), batch));
  for (std::size_t index = 0; index < matches.size(); ++index) {
    if (const auto& place = matches[matches[index].first].stored) found.push_back({*place, index});
  }
  std::ranges::sort(found, {}, &Found::place);
  rows::RowReader reader(table.version());
  for (Found& one : found) one.version = TH_TRY(version_at(reader, one.place, position));
  return found;
}

Result<std::vector<Found>> find_deletes(rows::Table& versions, std::span<const Versioned> rows) {
  RowBatch keys{.columns = kPositions};
  for (const Versioned& row : rows) keys.cells.insert(keys.cells.end(), {row.hash[0], row.hash[1], Value(), Value()});
  return find_versions(versions, keys, kVersion);
}

// Of several with one hash, the last is stored.
Result<> remember(rows::Table& versions, std::span<Versioned> deleted, std::int64_t until_us) {
  for (const Found& earlier : TH_TRY(find_deletes(versions, deleted)))
    deleted[earlier.index].version = std::max(deleted[earlier.index].version, earlier.version);
  RowBatchBuilder builder(versions.shape().schema);
  for (const auto& [hash, version] : deleted)
    builder.append(std::array<Value, kPositions>{hash[0], hash[1], until_us, version ? Value(*version) : Value()});
  const Bytes bytes = std::move(builder).finish();
  std::ignore = TH_TRY(versions.write(TH_TRY(versions.open_rows(bytes)), OnConflict::replace));
  return {};
}

}  // namespace

std::shared_ptr<const rows::Shape> DeletedVersions::shape(rows::Shapes& shapes) {
  static const Schema kSchema{.columns = {{ColumnId(1), "hash_high", ColumnType::int64},
                                          {ColumnId(2), "hash_low", ColumnType::int64},
                                          {ColumnId(3), "until", ColumnType::int64},
                                          {.id = ColumnId(4), .name = "version", .nullable = true}},
                              .partition_by = ColumnId(1),
                              .order_by = ColumnId(3),
                              .primary_key = {ColumnId(1), ColumnId(2)}};
  return shapes.get(TableId(), kSchema);
}

Result<WriteOutcome> DeletedVersions::erase(rows::Table& table, Scope scope, const abi::Values& partition_keys,
                                            const EncodedRows& primary_keys, std::int64_t until_us) {
  const rows::Shape& shape = table.shape();
  WriteOutcome outcome;
  std::vector<Versioned> deleted;

  std::vector<rows::Place> places = TH_TRY(table.find_keys(partition_keys));
  rows::RowReader reader(table.version());
  for (const rows::Place place : places) {
    const KeyHash hash =
        TH_TRY(hash_of(shape, scope, [&](std::uint32_t position) { return reader.cell(place, position); }));
    deleted.push_back({hash, TH_TRY(version_at(reader, place, shape.version))});
  }

  const auto add_named = [&](const RowBatch& slice, std::uint32_t /*first*/) -> Result<> {
    const std::vector<Versioned> named = TH_TRY(versions_of(shape, scope, slice));
    std::ranges::copy_if(named, std::back_inserter(deleted), [](const auto& row) { return row.version.has_value(); });
    for (const Found& stored : TH_TRY(find_versions(table, slice, shape.version))) {
      const auto& [hash, version] = named[stored.index];
      if (version && stored.version > version) {
        ++outcome.stale;
        continue;
      }
      places.push_back(stored.place);
      if (!version) deleted.push_back({hash, stored.version});
    }
    return {};
  };
  TH_TRY(primary_keys.for_each_slice(add_named));

  std::ranges::sort(deleted);  // So each key's greatest version comes last.
  for (std::span<Versioned> rest = deleted; !rest.empty();) {
    const std::span<Versioned> some = rest.first(std::min(rest.size(), kRowsAtOnce));
    TH_TRY(remember(versions_, some, until_us));
    rest = rest.subspan(some.size());
  }
  outcome.deleted = table.kill(std::move(places));
  return outcome;
}

Result<rows::RowSet> DeletedVersions::outdated(const rows::Shape& shape, Scope scope, const EncodedRows& rows,
                                               ErasedRows erased, bool by_version) {
  if (by_version && shape.version) erased = ErasedRows::stay_out;
  rows::RowSet outdated;
  if (erased == ErasedRows::unknown || empty()) return outdated;
  const auto mark = [&](const RowBatch& slice, std::uint32_t first) -> Result<> {
    const std::vector<Versioned> written = TH_TRY(versions_of(shape, scope, slice));
    std::vector<rows::Place> forgotten;
    for (const Found& deleted : TH_TRY(find_deletes(versions_, written))) {
      if (erased == ErasedRows::come_back) {
        forgotten.push_back(deleted.place);
      } else if (written[deleted.index].version <= deleted.version) {
        outdated.add(first + static_cast<std::uint32_t>(deleted.index));
      }
    }
    if (!forgotten.empty()) versions_.kill(std::move(forgotten));
    return {};
  };
  TH_TRY(rows.for_each_slice(mark));
  return outdated;
}

Result<> DeletedVersions::expire(std::int64_t clock_us) {
  std::ignore = TH_TRY(versions_.expire(clock_us));
  return {};
}

}  // namespace th
