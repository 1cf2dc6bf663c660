#include "shard/run/protocol.h"

#include <algorithm>

#include "rows/block/retired.h"

namespace th {

Job Job::reading(const Reference& reference) const {
  return {.native = native,
          .flow = flow,
          .stage = reference.stage,
          .inputs = {reference.input},
          .budget = budget,
          .partitions = partitions};
}

void Job::narrow_to(const Window& window) {
  for (std::size_t input = 0; input < std::min(inputs.size(), window.size()); ++input) {
    std::ranges::copy(window[input], std::back_inserter(inputs[input].filters));
  }
}

void Targets::copy_keys(std::size_t position, abi::Values& out) const {
  const auto copy = [&]<class List>(const List& all) {
    List& list = std::holds_alternative<List>(out) ? std::get<List>(out) : out.emplace<List>();
    list.assign(all.begin() + key_begin(position), all.begin() + key_ends[position]);
  };
  std::visit(copy, *keys);
}

bool Order::legs_fit() const {
  return legs.front().end > 0 && std::ranges::adjacent_find(legs, std::greater_equal(), &Leg::end) == legs.end() &&
         legs.back().end == targets.partitions.size();
}

std::uint64_t Order::size_bytes() const {
  return job.size() + 2 * targets.partitions.size() + 4 * legs.size() +
         (targets.keys ? 9 * targets.key_ends.back() : 0);
}

bool ends_call(const Error& error) {
  return error.code != Code::io && error.code != Code::corrupt && error.reason != rows::kBlockRetired;
}

void Report::count_in(const Report& other) {
  covered.insert(covered.end(), other.covered.begin(), other.covered.end());
  details.insert(details.end(), other.details.begin(), other.details.end());
  rows += other.rows;
  relayed_bytes += other.size_bytes();
  worked_us = std::max(worked_us, other.worked_us);
  if (*other.queue_us > *queue_us) queue_us = other.queue_us;
  if (other.slowest_us < slowest_us) return;
  slowest = other.slowest;
  slowest_us = other.slowest_us;
}

}  // namespace th
