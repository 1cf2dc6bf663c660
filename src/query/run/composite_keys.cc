#include "query/run/composite_keys.h"

#include "partial/column_loops.h"
#include "query/run/calendar.h"
#include "query/run/keys.h"
#include "query/run/term_loops.h"

namespace th::query {
namespace {

constexpr std::size_t kMostSlots = 8 * abi::kChunkRows;
constexpr std::uint16_t kNoCode = UINT16_MAX;

// Two different values of the term are at least so far apart.
std::uint64_t least_gap_of(const Term& term) {
  return term.op == Op::bucket ? term.low.low : term.op == Op::month_bucket ? 28 * kDayUs : 1;
}

}  // namespace

// Each part is a digit of its row's slot. Gives the number of slots, or zero if they would be too many.
std::size_t CompositeKeys::number_densely(std::span<std::uint16_t> slots) const {
  std::size_t count = 1;
  std::ranges::fill(slots, 0);
  for (const Part& part : parts_) {
    const auto [least, most] = extremes_of({part.cells.values, slots.size()});
    const int shift = static_cast<int>(std::bit_width(least_gap_of(*part.term))) - 1;
    const Int128 range = Int128{most} - least;
    const Int128 values = (range >> shift) + 1;
    const Int128 base = values + (part.cells.may_have_flags() ? kNull | kOverflow : 0);
    if (range > INT64_MAX || base * count > kMostSlots) return 0;
    count *= static_cast<std::size_t>(base);
    append_digits({least, shift, static_cast<std::uint16_t>(values), static_cast<std::uint16_t>(base)}, part.cells,
                  slots);
  }
  return count;
}

// The slot of a row is the place of an earlier one with the same cells if that is easily found, and else its own.
void CompositeKeys::find_repeats(Places rows, std::span<std::uint16_t> slots) const {
  constexpr int kHashBits = 12;
  constexpr std::uint64_t kMixer = 0x9e3779b97f4a7c15;
  std::array<std::uint64_t, abi::kChunkRows> hashes;  // NOLINT(*-member-init): only those of the rows are set.
  std::fill_n(hashes.begin(), rows.size(), 0);
  for (const Part& part : parts_) {
    for (std::size_t at = 0; at < rows.size(); ++at)
      hashes[at] =
          (std::rotl(hashes[at], kHashBits) ^ static_cast<std::uint64_t>(part.cells.values[rows[at]])) * kMixer;
  }
  std::array<std::uint16_t, 1 << kHashBits> firsts{};
  for (std::size_t at = 0; at < rows.size(); ++at) {
    std::uint16_t& first = firsts[hashes[at] >> (64 - kHashBits)];
    slots[at] = first = hashes[first] == hashes[at] ? first : static_cast<std::uint16_t>(at);
  }
  for (const Part& part : parts_) {
    const Cells<std::int64_t> cells = part.cells;
    for (std::size_t at = 0; at < rows.size(); ++at) {
      const std::uint16_t other = rows[slots[at]];
      if (cells.values[rows[at]] != cells.values[other] || cells.flags[rows[at]] != cells.flags[other]) [[unlikely]]
        slots[at] = static_cast<std::uint16_t>(at);
    }
  }
}

Result<> CompositeKeys::append_key(std::uint16_t row, std::string& bytes) {
  const std::size_t start = bytes.size();
  for (const Part& part : parts_) {
    if (wraps_group_ && &part == &parts_.back()) {
      group_.assign(bytes, start);
      bytes.resize(start);
      append_key_part(bytes, group_);
    }
    const std::uint8_t flags = part.cells.flags[row];
    const std::int64_t value = comparable(part.cells.values[row], part.term->type);
    if ((flags & kOverflow) != 0) return overflow();
    if (part.term->nullable) bytes += flags != 0 ? kNullKey[0] : '\0';
    if (flags != 0) continue;
    part.term->type.kind != Kind::text ? append_key_number(bytes, value)
    : part.is_descending               ? append_descending_key_text(bytes, texts_[value])
                                       : append_key_text(bytes, texts_[value]);
  }
  return {};
}

Result<> CompositeKeys::spell(Places rows, TextList& made, std::int64_t* codes,
                              absl::FunctionRef<Result<>(std::size_t)> grown) {
  if (rows.empty()) return {};
  std::array<std::uint16_t, abi::kChunkRows> room;  // NOLINT(*-member-init): written before it is read, as is the next.
  std::array<std::uint16_t, kMostSlots> by_slot;    // NOLINT(*-member-init)
  const std::span<std::uint16_t> slots = std::span(room).first(rows.size());
  std::size_t count = rows.back() + 1U == rows.size() ? number_densely(slots) : 0;
  if (count == 0) {
    find_repeats(rows, slots);
    count = rows.size();
  }
  std::fill_n(by_slot.begin(), count, kNoCode);
  const std::int64_t first_code = texts_.size() + made.size();
  std::string& bytes = made.bytes();
  std::uint16_t next_code = 0;
  for (std::size_t at = 0; at < rows.size(); ++at) {
    std::uint16_t& code = by_slot[slots[at]];
    if (code == kNoCode) {
      const std::size_t capacity = bytes.capacity();
      TH_TRY(append_key(rows[at], bytes));
      made.end_text();
      if (bytes.capacity() != capacity) TH_TRY(grown(bytes.capacity()));
      code = next_code++;
    }
    codes[at] = first_code + code;
  }
  return {};
}

}  // namespace th::query
