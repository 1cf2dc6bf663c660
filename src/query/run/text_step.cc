#include "query/run/text_step.h"

#include "partial/column_loops.h"
#include "query/run/strings.h"
#include "query/run/term_loops.h"

namespace th::query {
namespace {

constexpr std::uint8_t kUntested = 2;
constexpr std::size_t kMostCodesForARow = 32;
constexpr std::size_t kFewCodes = 64;

}  // namespace

template <class Number>
TextStep<Number>::Codes TextStep<Number>::codes_of(std::span<const Number> codes, EmittedTexts texts) {
  if constexpr (std::is_same_v<Number, std::int64_t>) {
    const auto [least, most] = extremes_of(codes);
    if (least >= 0 && std::cmp_less(most, texts.size()))
      return {static_cast<std::size_t>(least), static_cast<std::size_t>(most - least + 1), /*has_all=*/true};
  }
  return {0, std::max<std::size_t>(texts.size(), 1)};
}

template <class Number>
Result<bool> TextStep<Number>::test(std::string_view text, std::string_view other) {
  TH_TRY(pay_for_step(meter_, (text.size() + 1) * (term_.op == Op::like ? term_.texts[0].size() : 1)));
  if (term_.op == Op::like) return strings::is_like(text, term_.texts[0]);
  if (term_.op == Op::listed) return std::binary_search(term_.texts.begin(), term_.texts.end(), text);
  return term_.op == Op::less ? text < other : text == other;
}

template <class Number>
Result<> TextStep<Number>::test_few(Codes codes, const Number* given, std::span<Number> values, EmittedTexts texts) {
  if constexpr (std::is_same_v<Number, std::int64_t>) {
    const auto first = static_cast<std::int64_t>(codes.first);
    std::uint64_t mask = 0;
    for (int at = 0; std::cmp_less(at, codes.count); ++at)
      mask |= std::uint64_t{TH_TRY(test(texts[first + at], {}))} << at;
    test_codes({given, values.size()}, first, mask, values.data());
  }
  return {};
}

// Makes room in `known_` for the codes, which it may widen. False if they are too many.
template <class Number>
bool TextStep<Number>::remember(Codes& codes, Codes others, std::size_t rows, EmittedTexts texts) {
  const auto last = static_cast<std::int64_t>(codes.first + codes.count - 1);
  const EmittedTexts::Dictionary* const holder =
      term_.args.size() == 1 && codes.has_all ? texts.holder_of(last) : nullptr;
  const bool lasts = holder != nullptr && holder->edition != 0 && holder->first_code <= codes.first &&
                     std::cmp_less(last - holder->first_code, kMostCodesForARow * abi::kChunkRows);
  if (!lasts || holder->edition != lasting_.edition || holder->bounds != lasting_.bounds) known_.clear();
  lasting_ = lasts ? *holder : EmittedTexts::Dictionary();
  if (lasts) codes = {holder->first_code, static_cast<std::size_t>(last - holder->first_code + 1)};
  if (!lasts && codes.count > kMostCodesForARow * rows / others.count) return false;
  known_.resize(std::max(known_.size(), codes.count * others.count), kUntested);
  return true;
}

template <class Number>
Result<bool> TextStep<Number>::run(std::span<const Cells<Number>> cells, std::span<Number> values, std::uint8_t* flags,
                                   EmittedTexts texts) {
  const std::size_t rows = values.size();
  const Cells<Number> a = cells[term_.args[0]];
  const Cells<Number> b = cells[term_.args.back()];
  const bool has_flags = a.may_have_flags() || b.may_have_flags();
  std::transform(a.flags, a.flags + rows, b.flags, flags, std::bit_or<std::uint8_t>());
  const bool is_of_one = term_.args.size() == 1;
  Codes codes = codes_of({a.values, rows}, texts);
  if (is_of_one && codes.has_all && codes.count <= std::min(kFewCodes, rows)) {
    TH_TRY(test_few(codes, a.values, values, texts));
    return has_flags;
  }
  const Codes others = is_of_one ? Codes() : codes_of({b.values, rows}, texts);
  const bool remembers = remember(codes, others, rows, texts);
  const std::size_t first = codes.first;
  const std::size_t mask = is_of_one ? 0 : SIZE_MAX;
  std::uint8_t* const known = known_.data();
  Number* const out = values.data();
  for (std::size_t at = 0; at < rows; ++at) {
    const std::size_t place = (static_cast<std::size_t>(a.values[at]) - first) * others.count +
                              ((static_cast<std::size_t>(b.values[at]) - others.first) & mask);
    std::uint8_t passes = flags[at] != 0 ? 0 : remembers ? known[place] : kUntested;
    if (passes == kUntested) [[unlikely]] {
      const auto text_in = [&](Cells<Number> one) { return texts[static_cast<std::int64_t>(one.values[at])]; };
      passes = TH_TRY(test(text_in(a), text_in(b))) ? 1 : 0;
      if (remembers) known[place] = passes;
    }
    out[at] = passes;
  }
  return has_flags;
}

template class TextStep<std::int64_t>;
template class TextStep<Int128>;

}  // namespace th::query
