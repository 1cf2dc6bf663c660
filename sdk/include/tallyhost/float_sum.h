#pragma once

#include "tallyhost/abi/real_sum.h"
#include "tallyhost/detail/counters.h"
#include "tallyhost/measures.h"

namespace tallyhost {

// The exact sum of doubles, rounded once when it is read, so no order of rows or merges can change it.
template <>
class Sum<double> : public detail::Addable<Sum<double>> {
 public:
  static constexpr abi::ColumnHeader kColumn = detail::Counters<abi::Wide>::kColumn;

  double value() const {
    abi::RealSum::Limbs limbs{};
    entries([&](std::int32_t index, abi::Wide sum) { limbs.at(static_cast<std::size_t>(index)) = sum.value(); });
    return abi::RealSum::value(limbs);
  }

  template <detail::Fits<double> Given>
  [[gnu::always_inline]] void add_one(const Given& given) {
    abi::RealSum::split(detail::exactly<double>(given),
                        [this](std::int32_t limb, std::int64_t value)
                            __attribute__((always_inline)) { limbs_.add(limb, value); });
  }

  template <class Emit>
  void entries(Emit&& emit) const {
    limbs_.entries(emit);
  }
  void set_entry(std::int32_t index, abi::Wide value) { limbs_.set_entry(index, value); }

 private:
  detail::Counters<abi::Wide> limbs_;
};

}  // namespace tallyhost
