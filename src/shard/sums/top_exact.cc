#include "shard/sums/top_exact.h"

#include <absl/container/fixed_array.h>

#include "partial/cell_loops.h"

namespace th::sums {

Result<ExactKeys> ExactKeys::of(const TopLayout::Top& top, std::span<const TopCells> groups, OpenedKeys& opened) {
  ExactKeys exact(top, opened);
  const std::size_t size = top.list.size();
  exact.watched_.resize(size * top.measures);
  for (const TopCells& group : groups)
    rows::prefetch(group.cells().data() + top.first_cell, size * sizeof(std::int64_t));
  for (const TopCells& group : groups) {
    for (std::uint32_t measure = 0; measure < top.measures; ++measure) {
      if (!add_disjoint(group.cells().subspan(top.cell_of(measure), size),
                        std::span(exact.watched_).subspan(measure * size, size)))
        return fail(Code::failed, "function_trapped", "a top has two sums for one key");
    }
  }
  return exact;
}

bool ExactKeys::has_sums(std::uint32_t slot) const {
  std::int64_t any = watched_[slot];
  for (std::size_t at = slot + top_->list.size(); at < watched_.size(); at += top_->list.size()) any |= watched_[at];
  return any != 0;
}

std::int64_t ExactKeys::integer_of(Key key) const {
  const std::uint32_t watched = top_->list.size();
  return key.number < watched ? top_->list.keys().keys.narrow(key.number)
                              : opened_->keys().integer(key.number - watched);
}

std::string_view ExactKeys::text_of(Key key) const {
  const std::uint32_t watched = top_->list.size();
  return key.number < watched ? top_->list.keys().bytes_key(key.number) : opened_->keys().text(key.number - watched);
}

void ExactKeys::choose(std::int64_t least, const OpenBuckets* within) {
  const std::uint32_t watched = top_->list.size();
  const std::span<const std::uint32_t> slots = opened_->slots();
  absl::FixedArray<Key, 512> keys(watched + slots.size() + 1);
  std::size_t count = 0;
  for (std::uint32_t slot = 0; slot < watched; ++slot) {
    keys[count] = {watched_[slot], slot};
    count += watched_[slot] >= least && (least > 0 || has_sums(slot)) ? 1 : 0;
  }
  for (std::uint32_t number = 0; number < slots.size(); ++number) {
    keys[count] = {opened_->sum(number, 0), watched + number};
    count += static_cast<int>(keys[count].score >= least) & static_cast<int>(slots[number] >= watched) &
             static_cast<int>(opened_->has_rows(number));
  }
  // Only its entries show that a watched key without sums has rows.
  for (std::uint32_t number = 0; least <= 0 && opened_->counts_watched() && number < slots.size(); ++number) {
    const std::uint32_t slot = slots[number];
    if (slot < watched && opened_->has_rows(number) && !has_sums(slot)) keys[count++] = {0, slot};
  }
  chosen_.assign(keys.begin(), keys.begin() + count);
  if (within == nullptr) return;
  std::erase_if(chosen_, [&](Key key) { return !within->has(has_texts() ? id_of(text_of(key)) : integer_of(key)); });
}

std::int64_t ExactKeys::keep_best(std::uint32_t count) {
  if (chosen_.size() < count) return 0;
  if (count == 0) return chosen_.clear(), 0;
  std::ranges::nth_element(chosen_, chosen_.begin() + count - 1, [this](Key a, Key b) {
    if (a.score != b.score) [[likely]]
      return a.score > b.score;
    return has_texts() ? text_of(a) < text_of(b) : integer_of(a) < integer_of(b);
  });
  chosen_.resize(count);
  return std::max<std::int64_t>(chosen_.back().score, 0);
}

void ExactKeys::write(TallyWriter& out, const abi::TallyHeader& header) const {
  const std::uint32_t watched = top_->list.size();
  if (has_texts()) {
    write_byte_keys(out, header, top_->measures, chosen_.size(),
                    [this](std::size_t at) { return text_of(chosen_[at]); });
  } else {
    out.tally(header, top_->measures, chosen_.size(), [this](std::size_t at) { return integer_of(chosen_[at]); }, {});
  }
  for (std::uint32_t measure = 0; measure < top_->measures; ++measure) {
    out.column(abi::Merge::sum, chosen_.size(), [&](std::size_t at) {
      const std::uint32_t number = chosen_[at].number;
      return number < watched ? watched_[std::size_t{measure} * watched + number]
                              : opened_->sum(number - watched, measure);
    });
  }
}

}  // namespace th::sums
