#include "shard/protocol.h"

#include <algorithm>

namespace th {
namespace {

// Appends one partition's keys to `out`, which becomes a list of their type, and returns its new size.
std::size_t append_keys(const Targets& from, std::size_t position, abi::Values& out) {
  return std::visit(
      [&]<class List>(const List& keys) {
        List& list = std::holds_alternative<List>(out) ? std::get<List>(out) : out.emplace<List>();
        list.insert(list.end(), keys.begin() + (position == 0 ? 0 : from.key_ends[position - 1]),
                    keys.begin() + from.key_ends[position]);
        return list.size();
      },
      *from.keys);
}

}  // namespace

void Targets::append(const Targets& from, std::size_t position) {
  partitions.push_back(from.partitions[position]);
  if (!from.keys) return;
  if (!keys) keys = abi::Values{};
  key_ends.push_back(static_cast<std::uint32_t>(append_keys(from, position, *keys)));
}

void Targets::copy_keys(std::size_t position, abi::Values& out) const {
  std::visit([](auto& list) { list.clear(); }, out);
  append_keys(*this, position, out);
}

bool Order::legs_fit() const {
  return std::ranges::is_sorted(legs, {}, &Leg::end) && legs.back().end == targets.partitions.size();
}

std::uint64_t Order::size_bytes() const {
  return job.size() + 2 * targets.partitions.size() + 4 * legs.size() +
         (targets.keys ? 9 * targets.key_ends.back() : 0);
}

bool Report::ends_call() const {
  return !partial && partial.error().code != Code::io && partial.error().code != Code::corrupt;
}

void Report::count_in(const Report& other) {
  covered.insert(covered.end(), other.covered.begin(), other.covered.end());
  details.insert(details.end(), other.details.begin(), other.details.end());
  rows += other.rows;
  relayed_bytes += other.size_bytes();
  if (other.slowest_us < slowest_us) return;
  slowest = other.slowest;
  slowest_us = other.slowest_us;
}

}  // namespace th
