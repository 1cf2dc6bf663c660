#include "base/limits.h"
#include "partition/partition.h"
#include "rows/scan/table_scan.h"

namespace th {

Scanner::Scanner(const ScanSpec& spec) : spec_(spec) {}
Scanner::Scanner(Scanner&& other) noexcept = default;
Scanner::~Scanner() = default;

Result<> Scanner::bind(const PartitionVersion& version, const rows::TableVersion& table) {
  const auto& shape = table.layout->shape;
  if (scan_ && &scan_->shape() == shape.get()) return {};
  open_ = false;
  scan_ = TH_TRY(rows::TableScan::bind(spec_, shape, version.limits_->grouped_rows));
  scan_->offer_spans_to(taker_);
  if (lends_) scan_->lend_texts();
  return {};
}

std::size_t Scanner::prefetch(std::span<const Upcoming> partitions) {
  const bool keyed = !partitions.empty() && partitions[0].keys;
  partitions = partitions.first(std::min(partitions.size(), keyed ? kMostUpcoming : kMostUpcoming / 4));
  for (const Upcoming& partition : partitions) rows::prefetch(partition.version, sizeof(PartitionVersion));
  for (const Upcoming& partition : partitions)
    rows::prefetch(partition.version->group_of(spec_.table), sizeof(TableGroup::used));
  absl::InlinedVector<rows::Prefetcher::Target, kMostUpcoming> whole;
  absl::InlinedVector<rows::KeyScan::Target, kMostUpcoming> by_key;
  for (const auto& [version, keys] : partitions) {
    const rows::TableVersion* table = version->find(spec_.table);
    if (table == nullptr || !(scan_ || bind(*version, *table))) break;
    keyed ? by_key.push_back({table, *keys}) : whole.push_back(table);
  }
  if (!scan_) return partitions.size();
  if (keyed) return std::max<std::size_t>(scan_->locate(by_key), 1);
  scan_->prefetch(whole);
  return partitions.size();
}

std::optional<std::uint64_t> Scanner::open_located(const PartitionVersion& version,
                                                   std::span<const std::int64_t> keys) {
  const rows::TableVersion* table = version.find(spec_.table);
  const auto most_rows = table != nullptr && scan_ ? scan_->open_located(*table, keys) : std::nullopt;
  open_ = most_rows.has_value();
  return most_rows;
}

Result<> Scanner::open(const PartitionVersion& version, const abi::Values* keys) {
  open_ = false;
  const rows::TableVersion* table = TH_TRY(version.require(spec_.table));
  TH_TRY(bind(version, *table));
  TH_TRY(scan_->open(*table, keys));
  open_ = true;
  return {};
}

void Scanner::open(const rows::KeySpan& span) { scan_->open(span); }

Result<std::uint32_t> Scanner::next(std::span<std::byte> buffer) {
  return next(buffer, [](std::uint32_t) { return false; });
}

Result<std::uint32_t> Scanner::next(std::span<std::byte> buffer, absl::FunctionRef<bool(std::uint32_t)> go_on) {
  if (!open_) return fail(Code::internal, "scan_not_open", "the scan has failed or was never opened");
  auto rows = scan_->next(buffer, go_on);
  open_ = rows.has_value();
  return rows;
}

}  // namespace th
