#include "fake_host.h"

#include <absl/time/time.h>

#include <cstring>
#include <map>
#include <span>

#include "base/limits.h"
#include "fake_turns.h"
#include "partial/settle.h"
#include "partial/windows.h"

namespace tallyhost {
namespace {

struct Instance {
  std::vector<abi::Input> inputs;
  const std::vector<test::Partition>* partitions = nullptr;
  std::size_t current = 0;
  std::map<test::Cell, std::size_t> homes;         // The partition of each key, made when it is first asked for.
  std::vector<std::span<const test::Row>> unread;  // By input.
  std::size_t chunk_rows = 0;
  std::string output;
};
Instance instance;

template <class T>
std::uint32_t append(std::string& chunk, const std::vector<T>& values) {
  chunk.resize((chunk.size() / abi::kChunkAlignment + 1) * abi::kChunkAlignment);
  const auto offset = static_cast<std::uint32_t>(chunk.size());
  chunk.append(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T));
  return offset;
}

template <class Stored, class Given = std::int64_t>
std::uint32_t append_numbers(std::string& chunk, std::span<const test::Row> rows, std::size_t column) {
  std::vector<Stored> values;
  for (const test::Row& row : rows) {
    const Given* const value = std::get_if<Given>(&row[column]);
    values.push_back(static_cast<Stored>(value != nullptr ? *value : 0));
  }
  return append(chunk, values);
}

abi::ChunkColumn append_strings(std::string& chunk, std::span<const test::Row> rows, std::size_t column) {
  std::map<std::string, std::uint16_t> known{{"a code that no row uses", 0}};
  std::vector bounds{static_cast<std::uint32_t>(chunk.size())};
  bounds.push_back(static_cast<std::uint32_t>(chunk.append(known.begin()->first).size()));
  std::vector<std::uint16_t> codes;
  for (const test::Row& row : rows) {
    const auto* const text = std::get_if<std::string>(&row[column]);
    const auto [entry, added] = known.emplace(text != nullptr ? *text : "", known.size());
    if (added) bounds.push_back(static_cast<std::uint32_t>(chunk.append(entry->first).size()));
    codes.push_back(entry->second);
  }
  return {append(chunk, codes), 0, static_cast<std::uint32_t>(known.size()), append(chunk, bounds)};
}

abi::ChunkColumn append_column(std::string& chunk, std::span<const test::Row> rows, std::size_t column,
                               abi::ColumnType type) {
  if (type == abi::ColumnType::string) return append_strings(chunk, rows, column);
  if (type == abi::ColumnType::float64) return {append_numbers<double, double>(chunk, rows, column)};
  if (type == abi::ColumnType::int32) return {append_numbers<std::int32_t>(chunk, rows, column)};
  if (type == abi::ColumnType::boolean) return {append_numbers<std::uint8_t>(chunk, rows, column)};
  return {append_numbers<std::int64_t>(chunk, rows, column)};
}

std::string make_chunk(const abi::Input& input, std::span<const test::Row> rows) {
  std::vector<abi::ChunkColumn> layout;
  std::string chunk(input.columns.size() * sizeof(abi::ChunkColumn), '\0');
  for (std::size_t column = 0; column < input.columns.size(); ++column) {
    layout.push_back(append_column(chunk, rows, column, input.columns[column].type));
    std::vector<std::uint8_t> nulls;
    for (const test::Row& row : rows) nulls.push_back(row[column].index() == 0 ? 1 : 0);
    if (std::ranges::count(nulls, 1) != 0) layout.back().nulls = append(chunk, nulls);
  }
  std::memcpy(chunk.data(), layout.data(), layout.size() * sizeof(abi::ChunkColumn));
  return chunk;
}

void find_homes() {
  for (std::size_t input = 0; input < instance.inputs.size(); ++input) {
    const auto& columns = instance.inputs[input].columns;
    for (const std::string& name : instance.inputs[input].assumed_partition_columns) {
      const auto column = std::ranges::find(columns, name, &abi::ColumnUse::name) - columns.begin();
      for (std::size_t partition = 0; partition < instance.partitions->size(); ++partition) {
        for (const test::Row& row : (*instance.partitions)[partition][input])
          instance.homes.emplace(row[column], partition);
      }
    }
  }
}

// A key belongs to the first partition that has a row of it, and one without rows to the first of all.
bool owns(const test::Cell& key) {
  if (instance.homes.empty()) find_homes();
  return instance.homes[key] == instance.current;
}

}  // namespace

void host::output(const char* data, std::uint32_t size) { instance.output.append(data, size); }
void host::log(const char* /*data*/, std::uint32_t /*size*/) {}
void host::fail(std::uint32_t /*failure*/, const char* data, std::uint32_t size) { throw test::Failed({data, size}); }

std::int32_t host::zone_offset(const char* name, std::uint32_t size, const std::int64_t* time_s) {
  absl::TimeZone zone;
  return absl::LoadTimeZone({name, size}, &zone) ? zone.At(absl::FromUnixSeconds(*time_s)).offset : abi::kNoZone;
}

std::uint32_t host::next_partition() {
  const test::Partition& partition = instance.partitions->at(instance.current);
  instance.unread.assign(partition.begin(), partition.end());
  return 1;
}

std::uint32_t host::owns_int_key(std::uint32_t /*input*/, std::int64_t key) { return owns(key) ? 1 : 0; }
std::uint32_t host::owns_text_key(std::uint32_t /*input*/, const char* key, std::uint32_t size) {
  return owns(std::string(key, size)) ? 1 : 0;
}

std::uint32_t host::next_chunk(std::uint32_t input, void* buffer, std::uint32_t size) {
  std::span<const test::Row>& unread = instance.unread.at(input);
  for (std::size_t rows = std::min(unread.size(), instance.chunk_rows); rows != 0; rows /= 2) {
    const std::string chunk = make_chunk(instance.inputs[input], unread.first(rows));
    if (chunk.size() > size) continue;
    chunk.copy(static_cast<char*>(buffer), size);
    unread = unread.subspan(rows);
    return static_cast<std::uint32_t>(rows);
  }
  return 0;
}

std::string test::run_partitions(const detail::StageCall& call, const std::vector<Partition>& partitions, Split split) {
  const abi::Budget budget = th::Limits{}.default_budget;
  const detail::StageEntry& stage = detail::Registered<detail::StageEntry>::at(call.stage);
  instance = {.inputs = stage.description().stage.inputs, .partitions = &partitions, .chunk_rows = split.chunk_rows};
  std::vector<th::Disclosure> hosts;
  for (std::size_t host = 0; host < split.hosts; ++host) {
    th::Partial partial;
    partial.add("", budget).value();
    for (instance.current = host; instance.current < partitions.size(); instance.current += split.hosts) {
      instance.output.clear();
      stage.start(call.args);
      if (!stage.description().turns.empty()) instance.output = run_turns(stage, call, partitions[instance.current]);
      partial.add(instance.output, budget).value();
    }
    const th::Disclosure whole = std::move(partial).disclose(th::kUndisclosed, budget).value();
    hosts.push_back(th::disclose_together({&whole, 1}, {call.orderings}, 100, budget).value());
  }
  return th::settle(hosts, budget).value().partial;
}

}  // namespace tallyhost
