#include "query/run/folds.h"

#include <cstring>

#include "query/run/apart.h"
#include "query/run/arrays.h"
#include "query/run/quotient_sum.h"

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

// Spelled sums add up by standing side by side. Safe on any bytes.
bool add_spelled(Limbs& limbs, std::string_view spelled, Int128 weight) {
  bool fits = true;
  for (; spelled.size() >= kSpelledLimbBytes; spelled.remove_prefix(kSpelledLimbBytes)) {
    Int128 value = 0;
    std::memcpy(&value, &spelled[1], sizeof value);
    fits &= add_product(limbs[static_cast<unsigned char>(spelled[0]) % limbs.size()], value, weight);
  }
  return fits;
}

bool add_real(Limbs& limbs, const Values& values, Row row, Int128 weight) {
  if (!values.type.is_float()) return add_spelled(limbs, values.text_at(row), weight);
  bool fits = true;
  abi::RealSum::split(real_of(values.cells[row]),
                      [&](std::size_t limb, Int128 value) { fits &= add_product(limbs[limb], value, weight); });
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

  std::optional<Limbs> real_total(std::span<const Row> rows) const {
    Limbs limbs{};
    for (const Row row : rows) {
      if (!add_real(limbs, values_, row, weight_of(row))) return std::nullopt;
    }
    return limbs;
  }

  // There are rows.
  Int128 one_of(Fold fold, Pick pick, std::span<const Row> rows) const {
    const auto less = [this](Row a, Row b) { return compare_cells(values_, a, values_, b) < 0; };
    if (fold <= Fold::max)
      return values_.comparable_at(fold == Fold::min ? std::ranges::min(rows, less) : std::ranges::max(rows, less));
    std::vector<Row> sorted(rows.begin(), rows.end());
    if (!std::ranges::is_sorted(sorted, less)) std::ranges::sort(sorted, less);
    if (fold == Fold::mode) return most_frequent(sorted);
    Int128 rank = pick.rank_among(total(Fold::count, rows).value_or(0));
    const auto found = std::ranges::find_if(sorted, [&](Row row) { return (rank -= weight_of(row)) < 0; });
    return values_.comparable_at(found != sorted.end() ? *found : sorted.back());
  }

  Result<> append_sum(Fold fold, std::span<const Row> rows, ColumnBuilder& out) const {
    if (fold == Fold::count || values_.type.kind == Kind::exact) {
      const std::optional<Int128> sum = total(fold, rows);
      out.append(sum.value_or(0), sum ? 0 : kOverflow);
      return {};
    }
    const std::optional<Limbs> limbs = real_total(rows);
    if (limbs && fold == Fold::unrounded_sum) return out.append_text(spell_real_sum(*limbs));
    limbs ? out.append(ordered(abi::RealSum::value(*limbs))) : out.append(0, kOverflow);
    return {};
  }

  Result<> append_quotient_sum(std::span<const Row> rows, ColumnBuilder& out, Work& work) const {
    QuotientSum sum;
    for (const Row row : rows) {
      TH_TRY(work.spend(QuotientSum::kCellsOfAStep));
      sum.add(values_.text_at(row), weight_of(row));
    }
    std::string text;
    const std::uint8_t flags = sum.append_packed(text);
    if (flags == 0) return out.append_text(text);
    out.append(0, flags);
    return {};
  }

  Int128 weight_of(Row row) const { return weights_ != nullptr ? weights_->cells[row] : 1; }

 private:
  Int128 most_frequent(std::span<const Row> sorted) const {
    Row best = sorted[0];
    Int128 most = 0;
    Int128 run = 0;
    for (Row last = best; const Row row : sorted) {
      run = weight_of(row) + (compare_cells(values_, row, values_, std::exchange(last, row)) == 0 ? run : 0);
      if (run > most) best = row;
      most = std::max(most, run);
    }
    return values_.comparable_at(best);
  }

  const Values& values_;
  const Values* weights_;
};

}  // namespace

Result<Values> fold(Fold fold, const Values& values, const Values* weights, Grouped grouped, Work& work, Pick pick) {
  TH_TRY(check_values(values));
  if (weights != nullptr) TH_TRY(check_values(*weights));
  TH_TRY(work.hold((grouped.group_of.size() + grouped.groups) * sizeof(Row)));
  if (fold == Fold::mode) TH_TRY(check_apart({&values}, work));
  const bool picks = fold == Fold::min || fold == Fold::max || fold == Fold::percentile || fold == Fold::mode;
  const bool adds_reals = (fold == Fold::sum || fold == Fold::unrounded_sum) && values.type.kind != Kind::exact;
  const Type type = fold == Fold::count           ? Type()
                    : fold == Fold::unrounded_sum ? Type{Kind::text}
                    : adds_reals                  ? Type{Kind::real}
                                                  : values.type;
  ColumnBuilder folded = TH_TRY(ColumnBuilder::make(type, grouped.groups, work));
  const Members members(values, grouped);
  const Folder folder(values, weights);
  for (Row group = 0; group < grouped.groups; ++group) {
    const std::span<const Row> rows = members.of(group);
    TH_TRY(work.spend(rows.size() + (adds_reals ? abi::RealSum::kLimbs : 0)));
    if (!picks) {
      TH_TRY(fold == Fold::quotient_sum ? folder.append_quotient_sum(rows, folded, work)
                                        : folder.append_sum(fold, rows, folded));
      continue;
    }
    rows.empty() ? folded.append(0, kNull) : folded.append(folder.one_of(fold, pick, rows));
  }
  Values column = std::move(folded).finish();
  if (picks) column.texts = values.texts;
  return column;
}

Result<Values> fold_into_lists(Type type, std::string_view separator, const Values& values, const Values* weights,
                               Grouped grouped, Work& work) {
  TH_TRY(check_values(values));
  if (weights != nullptr) TH_TRY(check_values(*weights));
  TH_TRY(work.hold(2 * (grouped.group_of.size() + grouped.groups) * sizeof(Row)));
  ColumnBuilder lists = TH_TRY(ColumnBuilder::make(type, grouped.groups, work));
  const Members members(values, grouped);
  const Folder folder(values, weights);
  const auto key_of = [&](Row row) { return values.text_at(row).substr(0, values.text_at(row).find(' ')); };
  for (Row group = 0; group < grouped.groups; ++group) {
    std::vector<Row> rows(members.of(group).begin(), members.of(group).end());
    TH_TRY(work.spend(rows.size() * std::bit_width(rows.size())));
    std::ranges::stable_sort(rows, {}, key_of);
    std::string list = is_array(type) ? "{" : "";
    for (std::string_view before; const Row row : rows) {
      const std::string_view item = values.text_at(row).substr(key_of(row).size() + 1);
      for (Int128 copy = 0; copy < folder.weight_of(row); ++copy) {
        TH_TRY(work.hold(2 * (before.size() + item.size()) + 1));
        list.append(std::exchange(before, separator)) += item;
      }
    }
    if (is_array(type)) list += '}';
    rows.empty() ? lists.append(0, kNull) : TH_TRY(lists.append_text(list));
  }
  return std::move(lists).finish();
}

std::optional<double> covariance_of(std::string_view sums, std::string_view products, Int128 count, bool of_sample) {
  std::size_t end = 0;
  while (end < sums.size() && !sums.substr(end).starts_with(kBetweenSums)) end += kSpelledLimbBytes;
  std::array<Limbs, 3> limbs{};
  const Int128 divisor = count - (of_sample ? 1 : 0);
  if (divisor <= 0 || end >= sums.size() || !add_spelled(limbs[0], sums.substr(0, end), 1) ||
      !add_spelled(limbs[1], sums.substr(end), 1) || !add_spelled(limbs[2], products, 1))
    return std::nullopt;
  return nearest_covariance(limbs[0], limbs[1], limbs[2], count, divisor);
}

std::optional<Limbs> read_real_sum(std::string_view spelled) {
  Limbs limbs{};
  return add_spelled(limbs, spelled, 1) ? std::optional(limbs) : std::nullopt;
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
