#pragma once

#include "partial/merged.h"
#include "partial/protocol.h"

namespace th {

// Whether it is ranked, and has nothing but dense sums.
bool can_sketch(const abi::TallyView& tally);

// Adds up the sketches of one tally, edition by edition: what a coordinator and a relay both do.
class SketchSum {
 public:
  struct Edition {
    std::uint64_t number = 0;
    Bytes keys;  // Empty until some sketch has named them.
    std::vector<std::int64_t> sums;
    std::vector<std::int64_t> buckets;
    std::optional<MergedTally> opened;

    std::uint32_t bucket_bits() const { return static_cast<std::uint32_t>(std::countr_zero(buckets.size())); }
  };

  explicit SketchSum(const abi::TallyView& like)
      : is_local_(like.header.ranking == abi::Ranking::local), columns_(like.columns.size()) {}

  Result<> add(const disclosure::TopSketch& sketch);
  // Appends sketches that stand for all that it has taken.
  void write(std::uint32_t position, std::vector<disclosure::TopSketch>& out) const;

  std::size_t columns() const { return columns_; }
  std::uint32_t hosts() const { return hosts_; }
  bool overflows() const { return overflows_; }
  std::span<const Edition> editions() const { return editions_; }
  std::int64_t ceiling() const { return ceiling_; }

 private:
  Result<> add_to(Edition& edition, const disclosure::TopSketch& sketch);

  bool is_local_;
  std::size_t columns_;
  std::uint32_t hosts_ = 0;
  bool overflows_ = false;
  std::vector<Edition> editions_;
  std::int64_t ceiling_ = 0;
};

}  // namespace th
