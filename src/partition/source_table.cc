#include "partition/source_table.h"

#include <cstring>
#include <limits>
#include <ranges>

#include "base/codec.h"
#include "base/hash.h"
#include "tallyhost/abi/chunk.h"

namespace th {
namespace {

enum Position : std::uint8_t { kNameHash, kFirstRow, kName, kRest, kPositions };

// The first row of every feed's record, by which those are found. The hashes of rows are below 2^61.
constexpr std::uint64_t kFeedMark = UINT64_MAX;

// The name has a column of its own, since a path alone can fill one.
Bytes encode_rest(SourceRecord record) {
  record.name.clear();
  return encode(record);
}

std::unexpected<Error> sources_changed() {
  return fail(Code::conflict, kSourceChanged, "another command has just changed the table's sources");
}

bool same_but_for_position(std::optional<SourceRecord> one, const std::optional<SourceRecord>& other) {
  if (one && other) one->position = other->position;
  if (one && other && one->feed && other->feed) one->feed = other->feed;
  return one == other;
}

}  // namespace

std::uint64_t hash_of_source_name(std::string_view name) {
  std::uint64_t hash = 0;
  std::memcpy(&hash, sha256(name).data(), sizeof hash);
  return hash;
}

std::shared_ptr<const rows::Shape> SourceTable::shape(rows::Shapes& shapes) {
  static const Schema kSchema{.columns = {{ColumnId(1), "name_hash"},
                                          {ColumnId(2), "first_row"},
                                          {ColumnId(3), "name", ColumnType::string},
                                          {ColumnId(4), "rest", ColumnType::string}},
                              .partition_by = ColumnId(1),
                              .primary_key = {ColumnId(1)}};
  // No table of a user gets this id.
  return shapes.get(TableId(std::numeric_limits<decltype(TableId::value)>::max() - 1), kSchema, kLongRecordBytes);
}

Result<SourceTable::Answer> SourceTable::apply(const SourceRequest& request, std::uint32_t most_record_bytes,
                                               std::optional<std::uint64_t> losses) {
  losses_ = losses;
  most_record_bytes_ = most_record_bytes;
  return std::visit([this](const auto& one) { return run(one); }, request);
}

Result<SourceTable::Answer> SourceTable::taken(const TakeFeed& take) {
  std::optional<SourceRecord> record = TH_TRY(read(hash_of_source_name(take.name)));
  if (!record || record->ticket != take.ticket) return Answer(sources_changed());
  return Answer(SourceRecords{*std::move(record)});
}

Result<> SourceTable::check(const SourceChange& change) const {
  if (!change.expected && !change.wanted) return fail(Code::bad_request, "bad_source", "a change names no source");
  if (!change.wanted) return {};
  SourceRecord fullest = *change.wanted;
  if (fullest.position > fullest.rows || (change.expected && change.expected->name != fullest.name))
    return fail(Code::bad_request, "bad_source", "a change of a source is malformed");
  fullest.position = fullest.rows;
  if (fullest.name.size() > abi::kMaxStringBytes)
    return fail(Code::bad_request, "bad_source", "the name of a source may take {} bytes", abi::kMaxStringBytes);
  const std::size_t size_bytes = encode_rest(fullest).size();
  if (size_bytes <= most_record_bytes_) return {};
  return fail(Code::bad_request, "bad_source", "the options and positions of a source may take {} bytes, not {}{}",
              most_record_bytes_, size_bytes,
              size_bytes <= kLongRecordBytes ? ", until `tallyhost upgrade finish` has been run" : "");
}

Result<SourceTable::Answer> SourceTable::run(const FindSources& find) {
  std::set<std::uint64_t> name_hashes;
  for (const std::string& name : find.names) name_hashes.insert(hash_of_source_name(name));
  const Alike alike = TH_TRY(find_alike(find.first_rows));
  for (const auto& [first_row, names] : alike) {
    for (const std::uint64_t name_hash : names | std::views::take(FindSources::kMostAlike))
      name_hashes.insert(name_hash);
  }
  SourceRecords found;
  for (const std::uint64_t name_hash : name_hashes) {
    if (auto record = TH_TRY(read(name_hash))) found.push_back(*std::move(record));
  }
  return Answer(std::move(found));
}

Result<SourceTable::Answer> SourceTable::run(const ListSources& list) {
  std::vector<std::uint64_t> later;
  TH_TRY(for_each([&](std::uint64_t name_hash, std::uint64_t /*first_row*/) {
    if (name_hash >= list.from_hash) later.push_back(name_hash);
  }));
  std::vector<std::uint64_t> page(std::min(later.size(), ListSources::kPage));
  std::ranges::partial_sort_copy(later, page);
  SourceRecords found;
  for (const std::uint64_t name_hash : page) {
    if (auto record = TH_TRY(read(name_hash))) found.push_back(*std::move(record));
  }
  return Answer(std::move(found));
}

Result<SourceTable::Answer> SourceTable::run(const ChangeSources& request) {
  std::vector<std::uint64_t> first_rows;
  for (const SourceChange& change : request.changes) {
    if (const Result<> sound = check(change); !sound) return Answer(std::unexpected(sound.error()));
    if (change.wanted && change.starts_like_no_other) first_rows.push_back(change.wanted->first_row);
  }
  Alike alike = TH_TRY(find_alike(first_rows));
  SourceRecords kept;
  std::vector<std::int64_t> forgotten;
  for (const auto& [expected, wanted, starts_like_no_other] : request.changes) {
    const std::string name = (wanted ? wanted : expected).value_or(SourceRecord()).name;
    const std::uint64_t name_hash = hash_of_source_name(name);
    const std::optional<SourceRecord> present = TH_TRY(read(name_hash));
    if (same_but_for_position(present, wanted)) {
      if (wanted && present && wanted->position > present->position) kept.push_back(*wanted);
      continue;
    }
    const bool has_rival =
        wanted && starts_like_no_other && alike[wanted->first_row].size() > alike[wanted->first_row].count(name_hash);
    if (has_rival || !same_but_for_position(present, expected)) return Answer(sources_changed());
    if ((present && present->feed) || (wanted && wanted->feed)) feeds_ = nullptr;
    if (!wanted) {
      forgotten.push_back(static_cast<std::int64_t>(name_hash));
      continue;
    }
    SourceRecord& record = kept.emplace_back(*wanted);
    if (present && present->ticket == record.ticket)
      record.position = std::clamp(present->position, record.position, record.rows);
  }
  TH_TRY(put(kept));
  TH_TRY(erase(std::move(forgotten)));
  return Answer();
}

Result<SourceTable::Answer> SourceTable::run(const AdvanceSource& advance) {
  std::optional<SourceRecord> record = TH_TRY(read(advance.name_hash));
  if (!record || record->ticket != advance.ticket) return Answer(source_fenced());
  if (const std::uint64_t position = std::min(advance.position, record->rows); position > record->position) {
    record->position = position;
    TH_TRY(put({*record}));
  }
  return Answer(SourceRecords{*std::move(record)});
}

Result<SourceTable::Answer> SourceTable::run(const TakeFeed& take) {
  const std::optional<SourceRecord> present = TH_TRY(read(hash_of_source_name(take.name)));
  if (!present && TH_TRY(read_feeds()).size() >= TakeFeed::kMostFeeds)
    return Answer(fail(Code::bad_request, "bad_source", "a table may follow up to {} sources", TakeFeed::kMostFeeds));
  SourceRecord record = present.value_or(SourceRecord{.name = take.name,
                                                      .ticket = {take.ticket.id},
                                                      .first_row = kFeedMark,
                                                      .feed = FeedState{.current_us = take.now_us}});
  if (!present) record.losses.set(3, losses_.value_or(0));
  ++record.ticket.generation;
  // After a rescue, a follower takes the time for its generation, as the record may be behind other partitions.
  if (present && std::cmp_equal(take.ticket.generation, take.now_us))
    record.ticket.generation = std::max(record.ticket.generation, take.ticket.generation);
  if (!record.feed || record.ticket != take.ticket) return Answer(sources_changed());
  return put_feed(record);
}

Result<SourceTable::Answer> SourceTable::run(const AdvanceFeed& advance) {
  std::optional<SourceRecord> record = TH_TRY(read(advance.name_hash));
  if (!record || !record->feed || record->ticket != advance.ticket) return Answer(feed_fenced());
  if (losses_ && *record->losses != *losses_) return Answer(feed_closed());
  if (advance.state.saves <= record->feed->saves) return Answer();
  // The cluster has gone back to an earlier state, under a follower that has not.
  if (advance.state.saves != record->feed->saves + 1)
    return Answer(
        fail(Code::conflict, kSourceFenced, "the table has gone back to an earlier state; start the follower again"));
  record->feed = advance.state;
  return put_feed(*record);
}

Result<SourceTable::Answer> SourceTable::put_feed(const SourceRecord& record) {
  if (const Result<> sound = check({.wanted = record}); !sound) return Answer(std::unexpected(sound.error()));
  TH_TRY(put({record}));
  if (feeds_ && record.feed) {
    const auto changed = std::make_shared<FeedStates>(*feeds_);
    (*changed)[record.name] = *record.feed;
    feeds_ = changed;
  }
  return Answer(SourceRecords{record});
}

std::shared_ptr<const FeedStates> SourceTable::feeds() {
  if (feeds_) return feeds_;
  if (Result<FeedStates> found = read_feeds()) feeds_ = std::make_shared<FeedStates>(*std::move(found));
  return feeds_;
}

Result<FeedStates> SourceTable::read_feeds() {
  FeedStates found;
  for (const Alike alike = TH_TRY(find_alike({&kFeedMark, 1})); const std::uint64_t name_hash : alike.at(kFeedMark)) {
    const std::optional<SourceRecord> record = TH_TRY(read(name_hash));
    if (record && record->feed) found[record->name] = *record->feed;
  }
  return found;
}

Result<std::optional<SourceRecord>> SourceTable::read(std::uint64_t name_hash) {
  if (table_.unused()) return std::nullopt;
  RowBatch key{kPositions, std::vector<Value>(kPositions)};
  key.cells[kNameHash] = static_cast<std::int64_t>(name_hash);
  const auto stored = TH_TRY(rows::find_rows(table_.version(), *table_.locators(), key))[0].stored;
  if (!stored) return std::nullopt;
  rows::RowReader reader(table_.version());
  const Value rest = TH_TRY(reader.cell(*stored, kRest));
  SourceRecord record = TH_TRY(decode<SourceRecord>(std::get<std::string_view>(rest)));
  record.name = std::get<std::string_view>(TH_TRY(reader.cell(*stored, kName)));
  return record;
}

Result<> SourceTable::for_each(absl::FunctionRef<void(std::uint64_t, std::uint64_t)> visit) const {
  const rows::TableVersion& version = table_.version();
  const auto visit_numbers = [&](std::int64_t name_hash, std::int64_t first_row) {
    visit(static_cast<std::uint64_t>(name_hash), static_cast<std::uint64_t>(first_row));
  };
  for (const rows::Segment& segment : version.layout->segments) {
    const rows::ColumnValues names = TH_TRY(segment.block->read_column(kNameHash, ColumnType::int64));
    const rows::ColumnValues firsts = TH_TRY(segment.block->read_column(kFirstRow, ColumnType::int64));
    for (std::uint32_t row = 0; row < segment.rows; ++row) {
      if (!segment.dead || !segment.dead->contains(row)) visit_numbers(names.numbers[row], firsts.numbers[row]);
    }
  }
  rows::RowReader reader(version);
  for (rows::Place place; place.row < version.memory_rows; ++place.row) {
    if (version.memory_dead && version.memory_dead->contains(place.row)) continue;
    const Value name_hash = TH_TRY(reader.cell(place, kNameHash));
    const Value first_row = TH_TRY(reader.cell(place, kFirstRow));
    visit_numbers(std::get<std::int64_t>(name_hash), std::get<std::int64_t>(first_row));
  }
  return {};
}

Result<SourceTable::Alike> SourceTable::find_alike(std::span<const std::uint64_t> first_rows) const {
  Alike alike;
  for (const std::uint64_t first_row : first_rows) alike.try_emplace(first_row);
  if (alike.empty()) return alike;
  TH_TRY(for_each([&](std::uint64_t name_hash, std::uint64_t first_row) {
    if (const auto sought = alike.find(first_row); sought != alike.end()) sought->second.insert(name_hash);
  }));
  return alike;
}

Result<> SourceTable::put(const SourceRecords& records) {
  if (records.empty()) return {};
  RowBatchBuilder builder(table_.shape().schema);
  for (const SourceRecord& record : records) {
    const Bytes rest = encode_rest(record);
    builder.append(std::array<Value, kPositions>{static_cast<std::int64_t>(hash_of_source_name(record.name)),
                                                 static_cast<std::int64_t>(record.first_row), record.name, rest});
  }
  const Bytes bytes = std::move(builder).finish();
  std::ignore = TH_TRY(table_.write(TH_TRY(table_.open_rows(bytes)), OnConflict::replace));
  return {};
}

Result<> SourceTable::erase(std::vector<std::int64_t> name_hashes) {
  if (name_hashes.empty()) return {};
  std::ignore = TH_TRY(table_.erase(std::move(name_hashes), TH_TRY(table_.open_rows({}))));
  return {};
}

}  // namespace th
