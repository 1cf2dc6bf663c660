#include "shard/run/feed.h"

namespace th {
namespace {

// Empty if the keys are strings.
std::span<const std::int64_t> integer_keys(const Targets& targets, std::size_t position) {
  const auto* integers = std::get_if<std::vector<std::int64_t>>(&*targets.keys);
  if (integers == nullptr) return {};
  return std::span(*integers)
      .first(targets.key_ends[position])
      .subspan(position == 0 ? 0 : targets.key_ends[position - 1]);
}

}  // namespace

Feed::Feed(const Job& job, SpanSums* sums) : job_(job), sums_(sums) {
  for (const ScanSpec& input : job.inputs) scanners_.emplace_back(input);
  if (sums != nullptr) scanners_[0].offer_spans_to(*sums);
}

std::size_t Feed::prefetch(std::span<const Shard> shards, const Targets& targets) {
  std::size_t count = std::min(shards.size(), Scanner::kMostUpcoming);
  absl::InlinedVector<Scanner::Upcoming, Scanner::kMostUpcoming> upcoming(count);
  for (std::size_t at = 0; at < count; ++at) {
    const auto [position, version] = shards[at];
    upcoming[at].version = version;
    if (targets.keys) upcoming[at].keys = integer_keys(targets, position);
  }
  for (Scanner& scanner : scanners_) count = scanner.prefetch(std::span(upcoming).first(count));
  return count;
}

Result<> Feed::open(const PartitionVersion& version, const Targets& targets, std::size_t position) {
  partition_ = targets.partitions[position];
  joined_rows_ = 0;
  rows_ = spared_rows_ = 0;
  if (targets.keys && scanners_.size() == 1) {
    const auto keys = integer_keys(targets, position);
    if (!keys.empty() && scanners_[0].open_located(version, keys)) return {};
  }
  if (sums_ != nullptr) sums_->begin(*TH_TRY(version.require(job_.inputs[0].table)), targets.keys.has_value());
  if (targets.keys) targets.copy_keys(position, keys_);
  for (Scanner& scanner : scanners_) TH_TRY(scanner.open(version, targets.keys ? &keys_ : nullptr));
  return {};
}

bool Feed::join(const PartitionVersion& version, const Targets& targets, std::size_t position,
                std::uint64_t most_rows) {
  joined_rows_ += std::exchange(rows_, 0);
  spared_rows_ = 0;
  const auto rows = scanners_[0].open_located(version, integer_keys(targets, position));
  return rows && joined_rows_ + *rows <= most_rows;
}

bool Feed::owns(std::variant<std::int64_t, std::string_view> key) const {
  return std::visit([this](auto value) { return partition_for(value, job_.partitions); }, key) == partition_;
}

Result<std::uint32_t> Feed::next_of_spans(std::span<std::byte> buffer) {
  const std::uint64_t spared_rows = sums_->take_spared_rows();
  rows_ += spared_rows;
  spared_rows_ += spared_rows;
  while (const rows::KeySpan* span = TH_TRY(sums_->next_span())) {
    scanners_[0].open(*span);
    if (const std::uint32_t rows = TH_TRY(scanners_[0].next(buffer))) return rows;
  }
  return 0;
}

Result<std::uint32_t> Feed::next_chunk(std::uint32_t input, std::span<std::byte> buffer,
                                       absl::FunctionRef<bool()> go_on) {
  std::uint32_t counted = 0;
  const auto at_end = [&](std::uint32_t rows_so_far) {
    rows_ += rows_so_far - std::exchange(counted, rows_so_far);
    return rows_ <= job_.budget.rows && go_on();
  };
  std::uint32_t rows = TH_TRY(scanners_[input].next(buffer, at_end));
  if (sums_ != nullptr) {
    if (rows == 0) rows = TH_TRY(next_of_spans(buffer));
    sums_->count(rows);
  }
  rows_ += rows - counted;
  if (rows_ > job_.budget.rows) {
    return fail(Code::budget, "rows", "more than {} rows match in one partition", job_.budget.rows);
  }
  return rows;
}

}  // namespace th
