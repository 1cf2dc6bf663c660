#include "query/run/folds.h"

#include <cstring>

namespace th::query {
namespace {

using Limbs = abi::RealSum::Limbs;

constexpr std::size_t kSpelledLimbBytes = 1 + sizeof(Int128);

// False if the total leaves the range of values.
bool add_product(Int128& total, Int128 value, Int128 weight) {
  Int128 product = 0;
  return !__builtin_mul_overflow(value, weight, &product) && !__builtin_add_overflow(total, product, &total) &&
         total > -kUnbounded && total < kUnbounded;
}

bool add_real(Limbs& limbs, const Values& values, Row row, Int128 weight) {
  bool fits = true;
  const auto add = [&](std::size_t limb, Int128 value) { fits &= add_product(limbs[limb], value, weight); };
  if (values.type.is_float()) {
    abi::RealSum::split(real_of(values.cells[row]), add);
    return fits;
  }
  for (std::string_view rest = values.text_at(row); !rest.empty(); rest.remove_prefix(kSpelledLimbBytes)) {
    Int128 value = 0;
    std::memcpy(&value, &rest[1], sizeof value);
    add(static_cast<unsigned char>(rest[0]), value);
  }
  return fits;
}

// The rows that have a value, group by group.
class Members {
 public:
  Members(const Values& values, Grouped grouped) : ends_(grouped.groups + 1) {
    const auto each = [&](auto visit) {
      for (Row row = 0; row < grouped.group_of.size(); ++row) {
        if (grouped.group_of[row] != kNoRow && values.flags[row] != kNull) visit(row, grouped.group_of[row]);
      }
    };
    each([this](Row /*row*/, Row group) { ++ends_[group + 1]; });
    Row total = 0;
    for (Row& end : ends_) total += std::exchange(end, total);
    rows_.resize(total);
    each([this](Row row, Row group) { rows_[ends_[group + 1]++] = row; });
  }

  std::span<const Row> of(Row group) const {
    return std::span(rows_).subspan(ends_[group], ends_[group + 1] - ends_[group]);
  }

 private:
  std::vector<Row> ends_;
  std::vector<Row> rows_;
};

class Folder {
 public:
  Folder(const Values& values, const Values* weights) : values_(values), weights_(weights) {}

  // Nothing is an overflow.
  std::optional<Int128> total(Fold fold, std::span<const Row> rows) const {
    Int128 total = 0;
    for (const Row row : rows) {
      if (!add_product(total, fold == Fold::count ? 1 : values_.cells[row], weight_of(row))) return std::nullopt;
    }
    return total;
  }

  std::optional<Int128> real_total(std::span<const Row> rows) const {
    Limbs limbs{};
    for (const Row row : rows) {
      if (!add_real(limbs, values_, row, weight_of(row))) return std::nullopt;
    }
    return ordered(abi::RealSum::value(limbs));
  }

  Int128 extreme(Fold fold, std::span<const Row> rows) const {
    const auto less = [this](Row a, Row b) { return compare_cells(values_, a, values_, b) < 0; };
    return values_.cells[fold == Fold::min ? std::ranges::min(rows, less) : std::ranges::max(rows, less)];
  }

 private:
  Int128 weight_of(Row row) const { return weights_ != nullptr ? weights_->cells[row] : 1; }

  const Values& values_;
  const Values* weights_;
};

}  // namespace

Result<Values> fold(Fold fold, const Values& values, const Values* weights, Grouped grouped, Work& work) {
  TH_TRY(check_values(values));
  if (weights != nullptr) TH_TRY(check_values(*weights));
  TH_TRY(work.hold((grouped.group_of.size() + grouped.groups) * sizeof(Row)));
  const bool is_extreme = fold == Fold::min || fold == Fold::max;
  const bool adds_reals = fold == Fold::sum && values.type.kind != Kind::exact;
  const Type type = fold == Fold::count ? Type() : adds_reals ? Type{Kind::real} : values.type;
  Values folded = TH_TRY(work.new_column(type, grouped.groups));
  if (is_extreme) folded.texts = values.texts;
  const Members members(values, grouped);
  const Folder folder(values, weights);
  for (Row group = 0; group < grouped.groups; ++group) {
    const std::span<const Row> rows = members.of(group);
    TH_TRY(work.spend(rows.size() + (adds_reals ? abi::RealSum::kLimbs : 0)));
    if (is_extreme) {
      rows.empty() ? folded.append(0, kNull) : folded.append(folder.extreme(fold, rows));
      continue;
    }
    const std::optional<Int128> total = adds_reals ? folder.real_total(rows) : folder.total(fold, rows);
    folded.append(total.value_or(0), total ? 0 : kOverflow);
  }
  return folded;
}

std::string spell_real_sum(const Limbs& limbs) {
  std::string bytes;
  for (std::size_t limb = 0; limb < limbs.size(); ++limb) {
    if (limbs[limb] == 0) continue;
    bytes += static_cast<char>(limb);
    bytes.append(std::bit_cast<std::array<char, sizeof(Int128)>>(limbs[limb]).data(), sizeof(Int128));
  }
  return bytes;
}

}  // namespace th::query
