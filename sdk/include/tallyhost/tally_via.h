#pragma once

// Totals by a column of another table, such as spend by the merchant's category.

#include <optional>
#include <string>

#include "tallyhost/detail/stage.h"
#include "tallyhost/row.h"
#include "tallyhost/tally.h"

namespace tallyhost {
namespace detail {

// The stage of an abi::Reference.
template <auto KeyColumn, auto LabelColumn>
struct ReadLabels {
  static constexpr std::string_view kStageName = "TallyVia";
  using Args = NoArgs;
  struct Partial {
    Tally<std::string, Count> lines;
    TH_FIELDS(lines)
  };

  static void row(Row<KeyColumn, LabelColumn> row, Partial& out) {
    const auto& [key, label] = row;
    std::string line(sizeof(std::uint32_t), '\0');
    put_sortable<std::optional<typename decltype(LabelColumn)::Value>>(line, label);
    const auto label_bytes = static_cast<std::uint32_t>(line.size() - sizeof(std::uint32_t));
    std::memcpy(line.data(), &label_bytes, sizeof label_bytes);
    if constexpr (Ordered<TypeOf<KeyColumn>>) {
      line.append(std::bit_cast<std::array<char, 8>>(to_ordered(key)).data(), 8);
    } else {
      line += borrow(key);
    }
    out.lines[line];
  }

  static Response reduce(const Args& /*args*/, const Partial& /*all*/) { fail("labels have no reducer"); }
};

}  // namespace detail

// A tally that row() or key() fills by the values of `KeyColumn`, and that reduce() reads by those of `LabelColumn`.
// Both are of one small table, which every host keeps a copy of. A call sees each acknowledged change to it.
template <auto KeyColumn, auto LabelColumn, class Value = Sum<>>
class TallyVia {
  using ByKey = Tally<detail::TypeOf<KeyColumn>, Value>;
  static_assert(!detail::Optional<detail::TypeOf<KeyColumn>>, "the first column of a TallyVia is not nullable");

 public:
  using Label = std::optional<typename decltype(LabelColumn)::Value>;

  template <class Given>
  [[gnu::always_inline]] Value& operator[](const Given& key) {
    if (!detail::is_remote(this)) fail("only row() and key() add to a TallyVia, in their Partial");
    return by_key_[key];
  }

  // The null label has the keys whose label is null, and those without a row in the table.
  const Tally<Label, Value>& value() const { return by_label_; }

  // The rest is for the SDK.
  using SdkClass = TallyVia;
  using Measures = Value;
  using LabelStage = detail::ReadLabels<KeyColumn, LabelColumn>;
  static constexpr abi::KeyKind kKeyKind = ByKey::kKeyKind;
  static constexpr abi::Ranking kRanking = abi::Ranking::none;
  const void* site() const { return &by_key_; }
  bool has_keys() const { return false; }
  void read(const abi::TallyView& tally, std::size_t window) { by_label_.read(tally, window); }

 private:
  ByKey by_key_;
  Tally<Label, Value> by_label_;
};

}  // namespace tallyhost
