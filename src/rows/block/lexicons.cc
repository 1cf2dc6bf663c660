#include "rows/block/lexicons.h"

#include "partial/lexicon.h"
#include "rows/block/block_cache.h"

namespace th::rows {
namespace {

// Of the cache, for all of them: three million ids of 20 bytes at its default size.
constexpr std::uint64_t kShareOneIn = 8;
// One holds half of that. A column whose strings keep changing then starts another, and the first goes with its blocks.
constexpr std::uint64_t kTextOfOneIn = 4;
constexpr std::uint64_t kLeastShareBytes = 256_KiB;
constexpr std::uint64_t kMostShareBytes = 256_MiB;

}  // namespace

struct Lexicons::Counted : Lexicon {
  using Lexicon::Lexicon;

  std::vector<Charge> charges;
  std::uint64_t charged_bytes = 0;
};

std::optional<OwnedColumn> Lexicons::enter(Name name, std::span<const std::string_view> texts,
                                           const std::shared_ptr<BlockCache>& cache) {
  const std::uint64_t share_bytes =
      std::clamp(cache->capacity_bytes() / kShareOneIn, kLeastShareBytes, kMostShareBytes);
  const std::lock_guard lock(mutex_);
  std::uint64_t used_bytes = 0;
  std::shared_ptr<Counted> lexicon;
  std::erase_if(known_, [&](const auto& each) {
    const std::shared_ptr<Counted> alive = each.second.lock();
    used_bytes += alive ? alive->charged_bytes : 0;
    if (each.first == name) lexicon = alive;
    return !alive;
  });
  if (used_bytes > share_bytes) return std::nullopt;
  std::vector<std::uint32_t> codes(texts.size());
  if (!lexicon || !lexicon->number(texts, codes)) {
    lexicon = std::make_shared<Counted>(share_bytes / kTextOfOneIn);
    if (!lexicon->number(texts, codes)) return std::nullopt;
    known_.emplace(name, lexicon);
  }
  if (const std::uint64_t size_bytes = lexicon->size_bytes(); size_bytes > lexicon->charged_bytes)
    lexicon->charges.emplace_back(cache, size_bytes - std::exchange(lexicon->charged_bytes, size_bytes));
  return OwnedColumn(codes, std::move(lexicon));
}

}  // namespace th::rows
