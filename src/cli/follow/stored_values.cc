#include "cli/follow/stored_values.h"

#include "cli/export/copier.h"
#include "ingest/write/partition_key.h"

namespace th::follow {
namespace {

// Some of the partition's rows that pass, if any does.
Result<std::vector<PackedRows>> find_rows(Follower& follower, PartitionId partition, Condition condition) {
  const auto columns = static_cast<std::uint32_t>(follower.table().schema().columns.size());
  PageRequest request{.partition = partition, .question = {columns, std::move(condition)}};
  request.takes_half_copy.set(follower.table().level(), true);
  while (true) {
    Result<PageReply> reply = exports::read_page(follower.client(), follower.table(), request);
    if (!reply && reply.error().code == Code::expired) reply.error().code = Code::unavailable;
    auto [pin, page] = TH_TRY(std::move(reply));
    if (!page.parts.empty() || !page.next) return std::move(page.parts);
    request.pin = pin;
    request.question.from = *page.next;
  }
}

// Some of the rows that have a value in this column, if there are any.
Result<std::vector<PackedRows>> sample(Follower& follower, std::uint32_t position) {
  const Condition has_value{{ConditionStep::Kind::test, position, abi::Compare::not_null}};
  for (std::uint32_t partition = TH_TRY(follower.partitions()); partition-- > 0;) {
    std::vector<PackedRows> parts = TH_TRY(find_rows(follower, PartitionId(partition), has_value));
    if (!parts.empty()) return parts;
  }
  return {};
}

// It is empty without the right to read.
Result<std::vector<absl::Time>> sample_times(Follower& follower, std::uint32_t position) {
  auto parts = sample(follower, position);
  std::vector<absl::Time> times;
  if (!parts && parts.error().code == Code::forbidden) return times;
  for (const PackedRows& part : TH_TRY(std::move(parts))) {
    const std::vector<rows::ColumnValues> columns = TH_TRY(part.unpack(follower.table().schema()));
    for (std::uint32_t row = 0; row < part.rows; ++row)
      times.push_back(
          absl::FromUnixMicros(std::get<std::int64_t>(value_at(columns[position], ColumnType::timestamp, row))));
  }
  return times;
}

bool all_start_a_day(std::span<const absl::Time> times, absl::TimeZone zone) {
  return std::ranges::all_of(
      times, [zone](absl::Time time) { return absl::FromCivil(absl::ToCivilDay(time, zone), zone) == time; });
}

Result<std::vector<PackedRows>> find_row(Follower& follower, std::span<const Value> key) {
  const Schema& schema = follower.table().schema();
  Condition condition;
  for (const ColumnId id : schema.primary_key) {
    const auto position = static_cast<std::uint32_t>(position_of(schema, id));
    const auto* const text = std::get_if<std::string_view>(&key[position]);
    condition.push_back({ConditionStep::Kind::test, position, abi::Compare::eq,
                         text != nullptr ? abi::Values(std::vector{std::string(*text)})
                                         : std::vector{std::get<std::int64_t>(key[position])}});
    if (condition.size() > 1) condition.push_back({ConditionStep::Kind::all});
  }
  const PartitionId partition =
      partition_of_key(key[position_of(schema, schema.partition_by)], TH_TRY(follower.partitions()));
  return find_rows(follower, partition, std::move(condition));
}

Result<bool> may_be_any(const Result<std::vector<PackedRows>>& parts) {
  if (!parts && parts.error().code != Code::forbidden) return std::unexpected(parts.error());
  return !parts || !parts->empty();
}

}  // namespace

Result<bool> may_hold_values(Follower& follower, std::uint32_t position) {
  return may_be_any(sample(follower, position));
}

Result<bool> holds_date_keys_in_utc(Follower& follower, absl::TimeZone zone) {
  const Schema& schema = follower.table().schema();
  const auto is_time_key = [&](const Column& column) {
    return column.type == ColumnType::timestamp && is_key_or_version(schema, column);
  };
  if (std::ranges::none_of(schema.columns, is_time_key)) return false;
  bool found = false;
  for (std::uint32_t position = 0; position < schema.columns.size(); ++position) {
    const Column& column = schema.columns[position];
    if (column.type != ColumnType::timestamp) continue;
    const std::vector<absl::Time> times = TH_TRY(sample_times(follower, position));
    const bool in_utc = all_start_a_day(times, absl::UTCTimeZone());
    const bool in_zone = all_start_a_day(times, zone);
    if (in_zone && !in_utc) return false;
    found = found || (in_utc && !in_zone && is_time_key(column));
  }
  return found;
}

Result<bool> may_hold_date_keys_elsewhere(Follower& follower) {
  const auto is_midnight_elsewhere = [](absl::Time time) {
    const absl::Duration of_day = (time - absl::UnixEpoch()) % absl::Hours(24);
    return of_day != absl::ZeroDuration() && of_day % absl::Minutes(15) == absl::ZeroDuration();
  };
  const Schema& schema = follower.table().schema();
  for (std::uint32_t position = 0; position < schema.columns.size(); ++position) {
    const Column& column = schema.columns[position];
    if (column.type != ColumnType::timestamp || !is_key_or_version(schema, column)) continue;
    if (std::ranges::any_of(TH_TRY(sample_times(follower, position)), is_midnight_elsewhere)) return true;
  }
  return false;
}

Result<bool> may_hold_row(Follower& follower, std::span<const Value> key) {
  return may_be_any(find_row(follower, key));
}

Result<std::vector<rows::ColumnValues>> read_stored_row(Follower& follower, std::span<const Value> key) {
  auto found = find_row(follower, key);
  if (!found && found.error().code == Code::forbidden) return {};
  const std::vector<PackedRows> parts = TH_TRY(std::move(found));
  if (parts.empty()) return {};
  return parts.front().unpack(follower.table().schema());
}

}  // namespace th::follow
