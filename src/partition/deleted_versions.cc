#include "partition/deleted_versions.h"

#include <cstring>

#include "base/codec.h"
#include "base/hash.h"
#include "base/limits.h"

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

// Brings a number as near to the wanted scale as it can come without changing its value.
void rescale(std::int64_t& units, std::uint8_t& scale, std::uint8_t wanted) {
  for (; scale > wanted && units % 10 == 0; --scale) units /= 10;
  for (std::int64_t more = 0; scale < wanted && !__builtin_mul_overflow(units, 10, &more); ++scale) units = more;
}

// The hash is stored, and so fixed for ever. The ids keep tables apart, and the versions of different columns.
class KeyHasher {
 public:
  KeyHasher(const rows::Shape& shape, Scope scope, ColumnId version_by)
      : shape_(shape), scope_(scope), version_by_(version_by) {
    for (const auto [id, scale] : hashed_key(shape.schema)) parts_.push_back({*shape.position_of(id), scale});
  }

  template <class CellAt>
  Result<KeyHash> operator()(CellAt cell_at) {
    bytes_.clear();
    abi::Writer writer(bytes_);
    writer.put((scope_.first_generation ? scope_.first_generation : shape_.table).value);
    writer.put(version_by_.value);
    Bytes scales;
    bool is_rescaled = true;
    for (const auto [position, wanted] : parts_) {
      const Value cell = TH_TRY(Result<Value>(cell_at(position)));
      if (const auto* text = std::get_if<std::string_view>(&cell)) {
        writer.put(*text);
        continue;
      }
      std::int64_t units = std::get<std::int64_t>(cell);
      std::uint8_t scale = shape_.schema.columns[position].scale;
      rescale(units, scale, wanted);
      writer.put(units);
      scales += static_cast<char>(scale);
      is_rescaled = is_rescaled && scale == wanted;
    }
    if (scope_.truncation != 0) writer.put(scope_.truncation);
    if (shape_.schema.heritage->era != 0) writer.put(shape_.schema.heritage->era);
    if (const std::uint64_t since = shape_.schema.heritage->versioned_since; version_by_ && since != 0)
      writer.put(~since);  // No era is so high.
    if (!is_rescaled) writer.put(std::string_view(scales));
    KeyHash hash;
    std::memcpy(hash.data(), sha256(bytes_).data(), sizeof hash);
    return hash;
  }

 private:
  struct Part {
    std::uint32_t position = 0;
    std::uint8_t scale = 0;
  };

  const rows::Shape& shape_;
  const Scope scope_;
  const ColumnId version_by_;
  std::vector<Part> parts_;
  Bytes bytes_;
};

Versioned mark_named(std::string_view name) {
  Versioned mark;
  std::memcpy(mark.hash.data(), sha256(name).data(), sizeof mark.hash);
  return mark;
}

Versioned mark_of(TableId table) { return mark_named(fmt::format("erased {}", table.value)); }
Versioned mark_of_bars(TableId stage) { return mark_named(fmt::format("barred {}", stage.value)); }

// A partition key is an integer or a string.
template <class Key>
Versioned bar_of(TableId stage, const Key& partition_key) {
  return mark_named(fmt::format("barred {} {}", stage.value, partition_key));
}

Result<std::vector<Versioned>> versions_of(const rows::Shape& shape, Scope scope, ColumnId version_by,
                                           const RowBatch& batch) {
  KeyHasher hash_of(shape, scope, version_by);
  std::vector<Versioned> rows;
  for (std::uint32_t index = 0; index < batch.rows(); ++index) {
    const std::span<const Value> row = batch.row(index);
    const KeyHash hash = TH_TRY(hash_of([&](std::uint32_t position) { return row[position]; }));
    rows.push_back({hash, version_by && shape.version ? version_in(row[*shape.version]) : Version()});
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
  if (versions.version().live_rows() == 0) return {};
  RowBatch keys{.columns = kPositions};
  for (const Versioned& row : rows) keys.cells.insert(keys.cells.end(), {row.hash[0], row.hash[1], Value(), Value()});
  return find_versions(versions, keys, kVersion);
}

// The bar of a primary key is its hash under the stage's own id, which is no table's first generation.
Result<std::vector<bool>> find_bars(rows::Table& versions, const rows::Shape& stage, const RowBatch& batch) {
  std::vector<Versioned> bars = TH_TRY(versions_of(stage, {}, {}, batch));
  for (std::uint32_t index = 0; index < batch.rows(); ++index) {
    const Value& key = batch.row(index)[stage.partition];
    const auto* text = std::get_if<std::string_view>(&key);
    bars.push_back(text != nullptr ? bar_of(stage.table, *text) : bar_of(stage.table, std::get<std::int64_t>(key)));
  }
  std::vector<bool> is_barred(batch.rows());
  for (const Found& bar : TH_TRY(find_deletes(versions, bars))) is_barred[bar.index % batch.rows()] = true;
  return is_barred;
}

// Gives each the greater of its version and that of an earlier delete, and returns where those are.
Result<std::vector<rows::Place>> outbid_earlier(rows::Table& versions, std::span<Versioned> deleted) {
  std::vector<rows::Place> places;
  for (const Found& earlier : TH_TRY(find_deletes(versions, deleted))) {
    deleted[earlier.index].version = std::max(deleted[earlier.index].version, earlier.version);
    places.push_back(earlier.place);
  }
  return places;
}

Result<> remember(rows::Table& versions, std::span<Versioned> deleted, std::int64_t until_us) {
  std::ranges::sort(deleted);  // So each key's greatest version comes last, and is stored.
  while (!deleted.empty()) {
    const std::span<Versioned> some = deleted.first(std::min(deleted.size(), kRowsAtOnce));
    deleted = deleted.subspan(some.size());
    std::ignore = TH_TRY(outbid_earlier(versions, some));
    RowBatchBuilder builder(versions.shape().schema);
    for (const auto& [hash, version] : some)
      builder.append(std::array<Value, kPositions>{hash[0], hash[1], until_us, version ? Value(*version) : Value()});
    const Bytes bytes = std::move(builder).finish();
    std::ignore = TH_TRY(versions.write(TH_TRY(versions.open_rows(bytes)), OnConflict::replace));
  }
  return {};
}

// Remembers any number of versions whose keys all differ. Its blocks join the table only at the end, so that no key is
// sought in them.
class BulkDeletion {
 public:
  BulkDeletion(rows::Table& versions, std::int64_t until_us)
      : versions_(versions), limits_(versions.home()->env.limits), until_us_(until_us) {}

  Result<> add(const Versioned& deleted) {
    pending_.push_back(deleted);
    return pending_.size() < std::min(limits_.block_rows, rows::kMaxBlockRows) ? Result<>() : make_block();
  }

  // Returns whether it has added a block.
  Result<bool> finish() && {
    TH_TRY(remember(versions_, pending_, until_us_));
    if (!blocks_.empty()) versions_.seal();
    for (const auto& block : blocks_) versions_.add_block(block, nullptr);
    return !blocks_.empty();
  }

 private:
  Result<> make_block() {
    std::ranges::sort(pending_, {}, [](const Versioned& one) { return one.hash[0]; });
    versions_.kill(TH_TRY(outbid_earlier(versions_, pending_)));
    std::array<rows::ColumnValues, kPositions> columns;
    for (const auto& [hash, version] : pending_) {
      columns[kHashHigh].numbers.push_back(hash[0]);
      columns[kHashLow].numbers.push_back(hash[1]);
      columns[kUntil].numbers.push_back(until_us_);
      columns[kVersion].numbers.push_back(version.value_or(0));
      columns[kVersion].nulls.push_back(version ? 0 : 1);
    }
    if (std::ranges::count(columns[kVersion].nulls, 1) == 0) columns[kVersion].nulls.clear();
    rows::BlockWriter writer(versions_.shape(), static_cast<std::uint32_t>(pending_.size()));
    for (const rows::ColumnValues& column : columns) writer.add(column);
    pending_.clear();
    const auto& block = blocks_.emplace_back(std::make_shared<const rows::Block>(
        versions_.home(), versions_.version().layout->shape, std::move(writer).finish()));
    // A delete is the way to free a full disk, so it goes on without one for as long as it can.
    const Result<> spilled = block->spill();
    if (!spilled) held_bytes_ += block->summary().size_bytes;
    return held_bytes_ <= limits_.new_rows_bytes ? Result<>() : spilled;
  }

  rows::Table& versions_;
  const Limits& limits_;
  const std::int64_t until_us_;
  std::vector<Versioned> pending_;
  std::vector<std::shared_ptr<const rows::Block>> blocks_;
  std::uint64_t held_bytes_ = 0;
};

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
                                            const EncodedRows& primary_keys, std::int64_t until_us, bool of_mirror) {
  const rows::Shape& shape = table.shape();
  const bool keeps_bare_keys = of_mirror && shape.version;
  WriteOutcome outcome;
  std::vector<Versioned> deleted;
  std::vector<rows::Place> places;
  const auto add_named = [&](const RowBatch& slice, std::uint32_t /*first*/) -> Result<> {
    const std::vector<Versioned> named = TH_TRY(versions_of(shape, scope, shape.schema.version_by, slice));
    const auto bare = keeps_bare_keys ? TH_TRY(versions_of(shape, scope, {}, slice)) : std::vector<Versioned>();
    std::ranges::copy_if(named, std::back_inserter(deleted), [](const auto& row) { return row.version.has_value(); });
    for (const Found& stored : TH_TRY(find_versions(table, slice, shape.version))) {
      const auto& [hash, version] = named[stored.index];
      if (version && stored.version > version) {
        ++outcome.stale;
        continue;
      }
      places.push_back(stored.place);
      if (!version) deleted.push_back({hash, stored.version});
      if (keeps_bare_keys) deleted.push_back(bare[stored.index]);
    }
    return {};
  };
  TH_TRY(primary_keys.for_each_slice(add_named));
  TH_TRY(remember(versions_, deleted, until_us));
  outcome.deleted = table.kill(std::move(places));

  KeyHasher hash_of(shape, scope, shape.schema.version_by);
  KeyHasher bare_hash_of(shape, scope, {});
  BulkDeletion bulk(versions_, until_us);
  const auto add_leaving = [&](std::span<const rows::Place> leaving) -> Result<> {
    rows::RowReader reader(table.version());
    for (const rows::Place place : leaving) {
      const auto cell_at = [&](std::uint32_t position) { return reader.cell(place, position); };
      const KeyHash hash = TH_TRY(hash_of(cell_at));
      TH_TRY(bulk.add({hash, TH_TRY(version_at(reader, place, shape.version))}));
      if (keeps_bare_keys) TH_TRY(bulk.add({TH_TRY(bare_hash_of(cell_at))}));
    }
    return {};
  };
  outcome.deleted += TH_TRY(table.erase_keys(partition_keys, add_leaving));
  has_bulk_ = TH_TRY(std::move(bulk).finish()) || has_bulk_;
  return outcome;
}

Result<rows::RowSet> DeletedVersions::outdated(const rows::Shape& shape, Scope scope, const EncodedRows& rows,
                                               ErasedRows erased, bool by_version) {
  const bool versions_decide = by_version && shape.version;
  rows::RowSet outdated;
  const bool has_bars =
      scope.is_staged && !TH_TRY(find_deletes(versions_, std::array{mark_of_bars(shape.table)})).empty();
  if ((!versions_decide && erased == ErasedRows::unknown && !has_bars) || empty()) return outdated;
  const bool come_back = erased == ErasedRows::come_back;
  const auto mark = [&](const RowBatch& slice, std::uint32_t first) -> Result<> {
    std::vector<rows::Place> forgotten;
    std::vector<std::optional<bool>> stays_out(slice.rows());
    const auto is_barred = has_bars ? TH_TRY(find_bars(versions_, shape, slice)) : std::vector<bool>();
    for (std::size_t index = 0; index < is_barred.size(); ++index)
      if (is_barred[index]) stays_out[index] = true;
    if (shape.version && (versions_decide || erased != ErasedRows::unknown)) {
      const std::vector<Versioned> written = TH_TRY(versions_of(shape, scope, shape.schema.version_by, slice));
      for (const Found& deleted : TH_TRY(find_deletes(versions_, written))) {
        if (stays_out[deleted.index]) continue;
        const bool is_forgotten = come_back && !versions_decide;
        if (is_forgotten) forgotten.push_back(deleted.place);
        stays_out[deleted.index] = !is_forgotten && written[deleted.index].version <= deleted.version;
      }
    }
    if (erased != ErasedRows::unknown) {
      const std::vector<Versioned> bare = TH_TRY(versions_of(shape, scope, {}, slice));
      for (const Found& deleted : TH_TRY(find_deletes(versions_, bare))) {
        std::optional<bool>& is_out = stays_out[deleted.index];
        is_out = is_out.value_or(!come_back);
        if (!*is_out) forgotten.push_back(deleted.place);
      }
    }
    for (std::uint32_t index = 0; index < slice.rows(); ++index)
      if (stays_out[index] == true) outdated.add(first + index);
    if (!forgotten.empty()) versions_.kill(std::move(forgotten));
    return {};
  };
  TH_TRY(rows.for_each_slice(mark));
  return outdated;
}

Result<> DeletedVersions::bar(const rows::Shape& stage, const abi::Values& partition_keys,
                              const EncodedRows& primary_keys) {
  std::vector<Versioned> bars;
  std::visit(
      [&](const auto& keys) {
        for (const auto& key : keys) bars.push_back(bar_of(stage.table, key));
      },
      partition_keys);
  TH_TRY(primary_keys.for_each_slice([&](const RowBatch& slice, std::uint32_t /*first*/) -> Result<> {
    const std::vector<Versioned> keys = TH_TRY(versions_of(stage, {}, {}, slice));
    for (std::uint32_t index = 0; index < slice.rows(); ++index) {
      if (!stage.version || !version_in(slice.row(index)[*stage.version])) bars.push_back(keys[index]);
    }
    return {};
  }));
  if (!bars.empty()) bars.push_back(mark_of_bars(stage.table));
  return remember(versions_, bars, kForEver);
}

Result<> DeletedVersions::mark(TableId table) {
  std::array marks{mark_of(table)};
  return remember(versions_, marks, kForEver);
}

Result<bool> DeletedVersions::is_marked(TableId table) {
  return !TH_TRY(find_deletes(versions_, std::array{mark_of(table)})).empty();
}

Result<> DeletedVersions::expire(std::int64_t clock_us) {
  std::ignore = TH_TRY(versions_.expire(clock_us));
  return {};
}

}  // namespace th
