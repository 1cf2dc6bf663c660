#include "partition/write_memory.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"
#include "rows/column/column_codec.h"

namespace th {
namespace {

using enum WriteMemory::Position;

std::array<Value, kPositions> row_of(const WriteId& write, std::int64_t clock_us, std::string_view outcome,
                                     Value place) {
  const auto halves = std::bit_cast<std::array<std::int64_t, 2>>(write.id);
  return {halves[0], halves[1], clock_us, static_cast<std::int64_t>(write.fingerprint), outcome, place};
}

bool is_blank(const WriteId& write) { return write.id == WriteId().id; }

std::int64_t resend_us(const WriteId& write) { return std::clamp<std::int64_t>(write.resend_us, 0, kForEver); }

// Twice the time, since the sender's clock may be slower than the leader's.
std::int64_t date_of(const WriteId& write, std::int64_t clock_us) { return clock_us + 2 * resend_us(write); }

Result<> replace_row(rows::Table& table, std::span<const Value> row) {
  RowBatchBuilder builder(table.shape().schema);
  builder.append(row);
  const Bytes bytes = std::move(builder).finish();
  std::ignore = TH_TRY(table.write(TH_TRY(table.open_rows(bytes)), OnConflict::replace));
  return {};
}

}  // namespace

WriteId id_of_note(std::string_view kind, TableId table, std::uint64_t source) {
  WriteId write{.keyed = true};
  const Digest digest = sha256(fmt::format("{} {} {}", kind, table.value, source));
  std::ranges::copy_n(digest.begin(), write.id.size(), write.id.begin());
  return write;
}

std::shared_ptr<const rows::Shape> WriteMemory::shape(rows::Shapes& shapes) {
  static const Schema kSchema{.columns = {{ColumnId(1), "id_high", ColumnType::int64},
                                          {ColumnId(2), "id_low", ColumnType::int64},
                                          {ColumnId(3), "clock", ColumnType::int64},
                                          {ColumnId(4), "fingerprint", ColumnType::int64},
                                          {ColumnId(5), "outcome", ColumnType::string},
                                          {.id = ColumnId(6), .name = "place", .nullable = true}},
                              .partition_by = ColumnId(1),
                              .order_by = ColumnId(3),
                              .primary_key = {ColumnId(1), ColumnId(2)}};
  return shapes.get(TableId(), kSchema, kMaxCellBytes);
}

// The place of a write of an earlier release is null, which reads as zero.
Result<> WriteMemory::mark_later(const rows::Block& block, std::int64_t place, rows::RowSet& dead) {
  const rows::ColumnValues places = TH_TRY(block.read_column(kPlace, ColumnType::int64));
  for (std::uint32_t row = 0; row < places.numbers.size(); ++row) {
    if (places.numbers[row] > place && !dead.contains(row)) dead.add(row);
  }
  return {};
}

Result<std::vector<WriteMemory::Saved>> WriteMemory::read_block(const rows::BlockImage& image,
                                                                const rows::DeadRows& dead) {
  const std::string_view bytes = image.bytes;
  const auto sections = TH_TRY(rows::parse_head(bytes.substr(0, image.summary.head_bytes), image.summary));
  if (sections.size() <= kOutcome) return fail(Code::corrupt, "bad_block", "a block of write ids lacks columns");
  std::vector<rows::ColumnValues> columns;
  for (std::size_t at = 0; at <= kOutcome; ++at) {
    columns.push_back(
        TH_TRY(rows::decode_column(bytes.substr(sections[at].offset, sections[at].size_bytes), image.summary.rows,
                                   at == kOutcome ? ColumnType::string : ColumnType::int64)));
  }
  std::vector<Saved> saved;
  for (std::uint32_t row = 0; row < image.summary.rows; ++row) {
    if (dead && dead->contains(row)) continue;
    const auto number = [&](Position at) { return columns[at].numbers[row]; };
    saved.push_back({{std::bit_cast<decltype(WriteId::id)>(std::array{number(kIdHigh), number(kIdLow)}), true,
                      static_cast<std::uint64_t>(number(kFingerprint))},
                     Bytes(columns[kOutcome].texts[static_cast<std::size_t>(number(kOutcome))])});
  }
  return saved;
}

Result<std::optional<Bytes>> WriteMemory::recall(const WriteId& write) {
  if (is_blank(write)) return std::nullopt;
  rows::Table& table = write.keyed ? keyed_ : unkeyed_;
  const rows::TableVersion& version = table.version();
  if (table.unused()) return std::nullopt;
  const auto row = row_of(write, 0, {}, {});
  const auto stored =
      TH_TRY(rows::find_rows(version, *table.locators(), {row.size(), {row.begin(), row.end()}}))[0].stored;
  if (!stored) return std::nullopt;
  TH_PROBE("partition_write_repeated");
  rows::RowReader reader(version);
  if (TH_TRY(reader.cell(*stored, kFingerprint)) != row[kFingerprint]) {
    return encode<Result<WriteOutcome>>(
        fail(Code::key_reused, "key_reused", "this idempotency key was used for a different write"));
  }
  Bytes outcome(std::get<std::string_view>(TH_TRY(reader.cell(*stored, kOutcome))));
  const auto dated_us = std::get<std::int64_t>(TH_TRY(reader.cell(*stored, kClock)));
  if (write.resend_us > 0 && dated_us < clock_us_ + resend_us(write))
    TH_TRY(replace_row(table, row_of(write, date_of(write, clock_us_), outcome, TH_TRY(reader.cell(*stored, kPlace)))));
  return outcome;
}

void WriteMemory::remember(const WriteId& write, std::string_view outcome, std::int64_t place) {
  TH_CHECK(outcome.size() <= kMaxCellBytes);
  if (!is_blank(write))
    (write.keyed ? keyed_ : unkeyed_).add_new(row_of(write, date_of(write, clock_us_), outcome, place));
}

Result<> WriteMemory::put(const WriteId& id, std::string_view note, std::int64_t date_us, std::int64_t place) {
  return replace_row(id.keyed ? keyed_ : unkeyed_, row_of(id, date_us, note, place));
}

std::int64_t WriteMemory::end_of_resends(const WriteId& write) const {
  return date_of(write, clock_us_) + kLongestStep.count();
}

std::int64_t WriteMemory::surely_after(std::int64_t span_us) const {
  return clock_us_ + kLongestStep.count() + std::clamp<std::int64_t>(span_us, 0, kForEver);
}

Result<> WriteMemory::age(const AgeWrites& step) {
  clock_us_ += std::clamp(step.elapsed_us, std::int64_t{0}, kLongestStep.count());
  const auto oldest_kept = [&](std::int64_t keep_us) {
    return clock_us_ - kLongestStep.count() - std::clamp(keep_us, std::int64_t{0}, clock_us_);
  };
  const std::uint64_t forgotten = TH_TRY(keyed_.expire(oldest_kept(step.keep_keyed_us))) +
                                  TH_TRY(unkeyed_.expire(oldest_kept(step.keep_unkeyed_us)));
  if (forgotten > 0) TH_PROBE("partition_write_forgotten");
  return {};
}

}  // namespace th
