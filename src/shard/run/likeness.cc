#include "shard/run/likeness.h"

#include "rows/scan/row_selector.h"

namespace th {
namespace {

// Windows are alike if they start within this many bits of their length from each other.
constexpr int kBitsOfAWindow = 5;

// Of the first value alone, which mostly is the only one.
std::uint64_t hash_of(const abi::Values& values, std::uint64_t seed) {
  const auto hash = [seed]<class Value>(const std::vector<Value>& list) -> std::uint64_t {
    if (list.empty()) return seed;
    if constexpr (std::is_arithmetic_v<Value>) {
      return rows::mix_key(seed, std::bit_cast<std::int64_t>(list[0]));
    } else {
      return checksum(list[0], seed);
    }
  };
  return std::visit(hash, values);
}

}  // namespace

std::uint64_t likeness_of(const Job& job, const Targets& targets, const PartitionVersion& version) {
  if (targets.keys) return hash_of(*targets.keys, 0) >> 1;
  const rows::TableVersion* const table = job.inputs.empty() ? nullptr : version.find(job.inputs[0].table);
  if (table == nullptr) return 0;
  rows::Range window = table->orders();
  std::uint64_t filters = 0;
  for (const BoundFilter& filter : job.inputs[0].filters) {
    using enum abi::Compare;
    const auto* const bounds = std::get_if<std::vector<std::int64_t>>(&filter.values);
    if (bounds == nullptr || bounds->empty() || !rows::is_of_window(*table->layout->shape, filter)) {
      filters = hash_of(filter.values, filters + filter.column.value);
      continue;
    }
    if (filter.compare != lt && filter.compare != le) window.min = std::max(window.min, bounds->front());
    if (filter.compare != gt && filter.compare != ge) window.max = std::min(window.max, bounds->front());
  }
  const int shift = std::max(static_cast<int>(std::bit_width(window.spread())) - kBitsOfAWindow, 0);
  return std::uint64_t{1} << 63 | rows::mix_key(shift, window.min >> shift) >> 33 << 32 | filters >> 32;
}

}  // namespace th
