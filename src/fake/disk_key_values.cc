#include <absl/cleanup/cleanup.h>

#include "base/check.h"
#include "fake/disk.h"

namespace th::fake {

class DiskKeyValues final : public KeyValueStore {
 public:
  DiskKeyValues(Disk& disk, MayChange may_change) : disk_(disk), may_change_(std::move(may_change)) {}

  Result<std::optional<Bytes>> get(std::string_view key) override {
    TH_CHECK(!scanning_);
    TH_TRY(check(key));
    const auto found = disk_.pairs_.find(key);
    return found == disk_.pairs_.end() ? std::nullopt : std::optional(found->second);
  }

  // Pairs take no room, but cannot be added to a full disk.
  Result<> write(const std::vector<Change>& batch) override {
    if (!may_change_()) return process_ended();
    std::uint64_t size_bytes = 0;
    for (const Change& change : batch) size_bytes += change.value ? change.value->size() : 0;
    TH_TRY(disk_.reserve(size_bytes));
    std::vector<Change>& undo = disk_.undo_batches_.emplace_back();
    for (const auto& [key, value] : batch) {
      auto old = disk_.pairs_.extract(key);
      undo.push_back({key, old ? std::optional(std::move(old.mapped())) : std::nullopt});
      if (value) disk_.pairs_.emplace(key, *value);
      disk_.damaged_keys_.erase(key);
    }
    return {};
  }

  // Nothing else runs meanwhile, so the ranges are of one instant.
  Result<> scan_ranges(NextRange next, Visit visit) override {
    TH_CHECK(!std::exchange(scanning_, true));
    const absl::Cleanup end = [this] { scanning_ = false; };
    while (const std::optional<Range> range = next()) {
      if (range->from >= range->to) continue;
      const std::vector<std::pair<Bytes, Bytes>> snapshot(disk_.pairs_.lower_bound(range->from),
                                                          disk_.pairs_.lower_bound(range->to));
      for (const auto& [key, value] : snapshot) {
        TH_TRY(check(key));
        if (!visit(key, value)) return {};
      }
    }
    return {};
  }

  Result<> erase_range(std::string_view from, std::string_view to) override {
    std::vector<Change> batch;
    for (auto pair = disk_.pairs_.lower_bound(from); pair != disk_.pairs_.end() && pair->first < to; ++pair) {
      batch.push_back({pair->first, std::nullopt});
    }
    ++removals_;
    return write(batch);
  }

  std::uint64_t removals() const override { return removals_; }

  Result<> flush() override {
    if (!may_change_()) return process_ended();
    disk_.undo_batches_.clear();
    return {};
  }

 private:
  Result<> check(std::string_view key) const {
    if (disk_.damaged_keys_.contains(key)) return fail(Code::corrupt, "checksum", "the key-value store is damaged");
    return {};
  }

  Disk& disk_;
  MayChange may_change_;
  bool scanning_ = false;  // The real store would hang if a read inside a scan met damage.
  std::uint64_t removals_ = 0;
};

std::unique_ptr<KeyValueStore> Disk::mount_key_values(MayChange may_change) {
  return std::make_unique<DiskKeyValues>(*this, std::move(may_change));
}

}  // namespace th::fake
