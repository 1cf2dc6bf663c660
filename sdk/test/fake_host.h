#pragma once

// Runs SDK code natively: stands in for the runtime's imports, and feeds stages from rows held in vectors.

#include <optional>
#include <stdexcept>
#include <string>
#include <variant>
#include <vector>

#include "tallyhost/service.h"

namespace tallyhost::test {

// Thrown by fail().
struct Failed : std::runtime_error {
  using std::runtime_error::runtime_error;
};

using Cell = std::variant<std::monostate, std::int64_t, double, std::string>;
using Row = std::vector<Cell>;
using Table = std::vector<Row>;
using Partition = std::vector<Table>;  // One for each input.

struct Split {
  std::size_t hosts = 1;
  std::size_t chunk_rows = abi::kChunkRows;
};

// Deals the partitions to hosts, runs the stage on each partition, and returns the merged partial.
std::string run_partitions(const detail::StageCall& call, const std::vector<Partition>& partitions, Split split);

// The body of the reducer's response.
template <class Stage>
std::string answer(const std::vector<Partition>& partitions, const typename Stage::Args& args = {}, Split split = {}) {
  const detail::StageCall call = detail::call_stage<Stage>(args);
  const std::string merged = run_partitions(call, partitions, split);
  return std::get<Response>(detail::StageAdapter<Stage>::reduce(call.state, merged)).body;
}

}  // namespace tallyhost::test
