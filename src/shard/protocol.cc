#include "shard/protocol.h"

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

}  // namespace th
