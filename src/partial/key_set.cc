#include "partial/key_set.h"

namespace th {

TallyRows KeySet::insert(const abi::TallyView& tally) {
  TallyRows rows(tally.size());
  if (!integer_) {
    for (std::size_t row = 0; row < rows.size(); ++row) rows[row] = strings_.insert(tally.bytes_key(row));
    return rows;
  }
  tally.keys.visit([&](auto key) {
    integers_.insert_all(rows.size(), [key](std::size_t i) { return static_cast<std::int64_t>(key(i)); }, rows.data());
  });
  return rows;
}

void KeySet::write(TallyWriter& out, const abi::TallyHeader& header, std::size_t columns) const {
  if (integer_) return out.tally(header, columns, size(), [this](std::size_t row) { return integers_.key(row); }, {});
  out.tally(header, columns, size(), [this](std::size_t row) { return strings_.end(row); }, strings_.bytes());
}

KeySet KeySet::subset(std::span<const std::uint32_t> numbers) const {
  KeySet chosen(kind());
  for (const std::uint32_t number : numbers) {
    integer_ ? chosen.integers_.insert(integers_.key(number)) : chosen.strings_.insert(strings_.key(number));
  }
  return chosen;
}

Bytes KeySet::encode() const {
  Bytes bytes;
  TallyWriter out(1, {&bytes});
  write(out, {.key_kind = kind()}, 0);
  return bytes;
}

}  // namespace th
