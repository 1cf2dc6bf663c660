#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "shard/run/protocol.h"

namespace th {

// Gives out consecutive ids, and keeps a value for each until it is erased. A pure container.
//
// A call's asks have neighbouring ids, and hosts answer in about the order in which they were asked. So unlike a hash
// map, this is read from a few places at a time, which stay in the cache. Pages without a value are freed.
template <class Value>
class AskTable {
 public:
  // The first id follows `last`.
  explicit AskTable(AskId last) : first_(last.next()), last_(last) {}

  AskId last_id() const { return last_; }
  bool empty() const { return size_ == 0; }

  AskId add(Value value) {
    last_ = last_.next();
    const std::uint64_t at = last_.value - first_.value;
    if (at / kPageSlots == pages_.size()) {
      pages_.push_back(std::make_unique<Page>());
      if (pages_.size() > 1) free_if_unused(pages_[pages_.size() - 2]);
    }
    const std::uint64_t slot = at % kPageSlots;
    pages_.back()->slots[slot] = std::move(value);
    ++pages_.back()->used;
    ++size_;
    return last_;
  }

  // Null if it has been erased, or was never given out. A value stays in its place until it is erased.
  Value* find(AskId id) const {
    std::optional<Value>* const slot = slot_of(id);
    return slot != nullptr && *slot ? &**slot : nullptr;
  }
  void prefetch(AskId id) const { __builtin_prefetch(slot_of(id)); }

  // It must be there.
  void erase(AskId id) {
    const std::uint64_t at = id.value - first_.value;
    std::unique_ptr<Page>& page = pages_[at / kPageSlots];
    page->slots[at % kPageSlots].reset();
    --size_;
    if (--page->used == 0 && &page != &pages_.back()) free_if_unused(page);
  }

  // In the order of their ids. `visit` must not add or erase.
  void for_each(auto visit) const {
    for (std::size_t page = 0; page < pages_.size(); ++page) {
      for (std::size_t slot = 0; pages_[page] && slot < kPageSlots; ++slot) {
        if (const auto& value = pages_[page]->slots[slot])
          visit(AskId(first_.value + page * kPageSlots + slot), *value);
      }
    }
  }

 private:
  static constexpr std::size_t kPageSlots = 64;

  struct Page {
    std::size_t used = 0;
    std::array<std::optional<Value>, kPageSlots> slots;
  };

  // Not for the last page, which is still being filled.
  void free_if_unused(std::unique_ptr<Page>& page) {
    if (page->used > 0) return;
    page.reset();
    for (; !pages_.front(); pages_.pop_front()) first_ = AskId(first_.value + kPageSlots);
  }

  std::optional<Value>* slot_of(AskId id) const {
    const std::uint64_t at = id.value - first_.value;
    if (at / kPageSlots >= pages_.size()) return nullptr;
    Page* const page = pages_[at / kPageSlots].get();
    return page != nullptr ? &page->slots[at % kPageSlots] : nullptr;
  }

  AskId first_;  // Of the first page.
  AskId last_;
  std::deque<std::unique_ptr<Page>> pages_;
  std::size_t size_ = 0;
};

}  // namespace th
