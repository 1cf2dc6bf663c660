#include "partial/key_sample.h"

#include <algorithm>

#include "partial/protocol.h"

namespace th {

Result<> SampleSum::add(const KeySample& sample) {
  // Beyond any sum of 64-bit scores, and far from infinity. No comparison with a NaN is true.
  constexpr double kMost = 1e100;
  const auto is_amount = [](double value) { return value >= 0 && value < kMost; };
  const auto is_sound = [&](const KeySample::Weight& weight) {
    return is_amount(std::abs(weight.sum)) && is_amount(weight.gains) && is_amount(weight.squares);
  };
  const auto list = read_key_list(sample.keys, keys_.kind());
  if (!list || list->size() != sample.weights.size() || !is_amount(sample.other_gains) ||
      !std::ranges::all_of(sample.weights, is_sound)) {
    return disclosure::bad_answer();
  }
  const TallyRows rows = keys_.insert(*list);
  weights_.resize(keys_.size());
  for (std::size_t at = 0; at < rows.size(); ++at) weights_[rows[at]].add(sample.weights[at]);
  other_gains_ += sample.other_gains;
  other_keys_ += sample.other_keys;
  return {};
}

KeySample SampleSum::heaviest(std::size_t most_keys) const {
  TallyRows rows = first_rows(weights_.size());
  const auto end = rows.begin() + static_cast<std::ptrdiff_t>(std::min(most_keys, rows.size()));
  const auto lightness = [this](std::uint32_t row) { return std::pair(-weights_[row].gains, row); };
  std::ranges::nth_element(rows, end, {}, lightness);
  std::ranges::sort(rows.begin(), end, {}, lightness);
  KeySample sample{keys_.encode({rows.begin(), end}), {}, other_gains_, other_keys_ + (rows.end() - end)};
  for (const std::uint32_t row : std::span(rows.begin(), end)) sample.weights.push_back(weights_[row]);
  for (const std::uint32_t row : std::span(end, rows.end())) sample.other_gains += weights_[row].gains;
  return sample;
}

}  // namespace th
