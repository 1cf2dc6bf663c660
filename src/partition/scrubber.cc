#include "partition/scrubber.h"

#include "base/background.h"
#include "base/limits.h"
#include "base/log.h"

namespace th {
namespace {

constexpr Duration kFirstPassDelay = 10s;
constexpr Duration kRecheckDelay = 3s;
constexpr std::uint64_t kStepBytes = 1_MiB;
constexpr std::uint64_t kBytesToOpenAFile = 4_KiB;
constexpr std::uint64_t kBytesToRewriteARow = 32;
// For one partition in one pass, which must end even if merges never do.
constexpr std::uint32_t kMostLocators = 1024;

}  // namespace

Scrubber::Scrubber(std::shared_ptr<Upkeep> upkeep)
    : upkeep_(std::move(upkeep)),
      env_(upkeep_->env()),
      scrubbed_bytes_(env_.metrics.counter("scrubbed_bytes_total", "Bytes of block files checked in the background.")) {
}

void Scrubber::start() { after(std::min(kFirstPassDelay, env_.limits.scrub_interval), &Scrubber::begin_pass); }

// To rewrite a block and make its sums takes 40 ms, which would hold up calls at the priority of Pool::storage.
void Scrubber::after(Duration delay, void (Scrubber::*work)()) {
  on_storage_after(env_, delay, weak_from_this(), work, Pool::spare);
}

void Scrubber::begin_pass() {
  pass_began_ = env_.loop.now();
  std::ignore = upkeep_->key_shelf()->remove_leftovers();  // The next pass tries again.
  partitions_ = upkeep_->partitions();
  step();
}

void Scrubber::step() {
  if (!BackgroundWork::may_start()) return after(BackgroundWork::kRetryDelay, &Scrubber::step);
  const BackgroundWork background;
  std::uint64_t done_bytes = 0;
  while (done_bytes < kStepBytes) {
    const auto size_bytes = advance();
    if (!size_bytes) {
      const Duration rest = std::max(pass_began_ + env_.limits.scrub_interval - env_.loop.now(), Duration(0));
      return after(rest, &Scrubber::begin_pass);
    }
    done_bytes += *size_bytes;
  }
  const Duration pause(done_bytes * 1'000'000 / std::max<std::uint64_t>(env_.limits.scrub_bytes_per_s, 1));
  after(suspect_.expired() ? pause : std::max(pause, kRecheckDelay), &Scrubber::step);
}

std::optional<std::uint64_t> Scrubber::advance() {
  if (!suspect_.expired() || !blocks_.empty()) return check_block();
  if (partitions_.empty()) return std::nullopt;
  if (const auto partition = partitions_.back().lock()) {
    if (!to_purge_) to_purge_ = partition->blocks_to_purge();
    if (!to_purge_->empty()) {
      const auto block = to_purge_->back().lock();
      to_purge_->pop_back();
      return block ? partition->purge_block(*block) * kBytesToRewriteARow : 0;
    }
    const std::uint32_t rows = partition->purge_locator();
    if (rows > 0 && ++locators_ < kMostLocators) return rows * kBytesToRewriteARow;
    if (partition->has_stale_files()) partition->request_checkpoint();
    partition->purge_key_files();
    blocks_ = partition->blocks();
  }
  to_purge_.reset();
  locators_ = 0;
  partitions_.pop_back();
  return kBytesToOpenAFile;
}

// The block itself reports damage. A file that could not be opened is tried once more, after a pause.
std::uint64_t Scrubber::check_block() {
  auto block = std::exchange(suspect_, {}).lock();
  const bool second_try = block != nullptr;
  if (!second_try && !blocks_.empty()) {
    block = blocks_.back().lock();
    blocks_.pop_back();
  }
  if (!block || block->image()) return 0;
  const auto checked = block->verify();
  block->pass_by();
  if (!checked && checked.error().code == Code::unavailable && !second_try) {
    suspect_ = block;
    return kStepBytes;
  }
  if (!checked) log::warn("the scrub failed: {}", checked.error().detail);
  scrubbed_bytes_.Increment(static_cast<double>(block->summary().size_bytes));
  return block->summary().size_bytes + kBytesToOpenAFile;
}

}  // namespace th
