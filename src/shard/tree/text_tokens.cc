#include "shard/tree/text_tokens.h"

#include "partial/column_loops.h"
#include "partial/lexicon.h"
#include "partial/quick_hash.h"
#include "shard/tree/spill.h"

namespace th::slices {
namespace {

// Each step of Newton's method doubles the bits that are right.
constexpr std::uint64_t kInverse = [] {
  std::uint64_t inverse = 1;
  for (int bits = 1; bits < 64; bits *= 2) inverse *= 2 - Spill::hash_of(1) * inverse;
  return inverse;
}();

constexpr std::int64_t token_with(std::uint64_t hash) { return static_cast<std::int64_t>(hash * kInverse); }
static_assert(Spill::hash_of(token_with(0x1234'5678'9abc'def1)) == 0x1234'5678'9abc'def1);

}  // namespace

std::span<const std::int64_t> TextTokens::of(std::span<const std::int64_t> codes, const EmittedTexts& texts) {
  const auto [lowest, highest] = extremes_of(codes);
  if (lowest < 0) return {};  // They stand for Emitted::pairs.
  const EmittedTexts::Dictionary* holder = texts.holder_of(lowest);
  if (holder->lexicon == nullptr || holder != texts.holder_of(highest)) return {};
  if (!lexicon_) lexicon_ = holder->lexicon->shared_from_this();
  if (lexicon_.get() != holder->lexicon) return {};
  batch_.resize(std::max(batch_.size(), codes.size()));
  std::ranges::transform(codes, batch_.begin(), [marks = lexicon_->marks(), first = holder->first_code](auto code) {
    return token_with(std::uint64_t{marks[code - first]} << 32 | (code - first));
  });
  return std::span(batch_).first(codes.size());
}

std::int64_t TextTokens::like(const KeySet& keys, std::uint32_t key) {
  return keys.kind() == abi::KeyKind::integer ? keys.integer(key) : token_with(quick_hash(keys.text(key)));
}

void TextTokens::enter(std::span<const std::int64_t> tokens, FlatTally& tally) {
  TallyRows numbers(tokens.size());
  entered_.insert(tokens, numbers.data());
  batch_.assign(numbers.begin(), numbers.end());
  const auto text_of = [this](std::int64_t number) {
    return lexicon_->text(static_cast<std::uint32_t>(Spill::hash_of(entered_.key(number))));
  };
  tally.enter(CodedTexts{batch_, entered_.size(), text_of});
}

}  // namespace th::slices
