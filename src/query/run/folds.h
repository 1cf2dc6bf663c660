#pragma once

#include "query/run/plans.h"
#include "query/run/relation.h"
#include "tallyhost/abi/real_sum.h"

// Aggregates over relations in memory.
namespace th::query {

// Which group each row of a relation is in, or kNoRow.
struct Grouped {
  std::span<const Row> group_of;
  Row groups = 0;
};

// A value for each group. A row counts as many times as its weight says, or once. A count or a sum of no values is
// zero. A sum of texts is a float: it adds up what spell_real_sum() has made.
Result<Values> fold(Fold fold, const Values& values, const Values* weights, Grouped grouped, Work& work,
                    Pick pick = {});
// The same for Fold::list, which is an array or a string. A group without values has null.
Result<Values> fold_into_lists(Type type, std::string_view separator, const Values& values, const Values* weights,
                               Grouped grouped, Work& work);

// A sum of floats that is not yet rounded, as bytes.
std::string spell_real_sum(const abi::RealSum::Limbs& limbs);
// Safe on any bytes.
std::optional<abi::RealSum::Limbs> read_real_sum(std::string_view spelled);
// Stands between two of those. It spells a limb of zero, which neither has.
inline constexpr std::string_view kBetweenSums{"\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0", 1 + sizeof(Int128)};
// Rounded once, from two such sums of values and one of their products. Nothing if there are too few values.
std::optional<double> covariance_of(std::string_view sums, std::string_view products, Int128 count, bool of_sample);

}  // namespace th::query
