#pragma once

#include "query/run/evaluator.h"

namespace th::query {

// Computes one test of texts for each batch: once for each code, or pair of codes, unless those are far more than the
// rows. What it knows of a block's own dictionary lasts for all of that block's batches.
template <class Number>
class TextStep {
 public:
  static bool applies(const Term& term, std::span<const Term> terms) {
    return (term.op == Op::listed || term.op == Op::like || term.op == Op::less || term.op == Op::equal) &&
           terms[term.args[0]].type.kind == Kind::text;
  }

  TextStep(const Term& term, Meter& meter) : term_(term), meter_(meter) {}

  // Gives whether it may have set a flag.
  Result<bool> run(std::span<const Cells<Number>> cells, std::span<Number> values, std::uint8_t* flags,
                   EmittedTexts texts);
  std::size_t size_bytes() const { return known_.capacity(); }

 private:
  struct Codes {
    std::size_t first = 0;
    std::size_t count = 1;
    bool has_all = false;  // Also those of the rows with a flag.
  };

  static Codes codes_of(std::span<const Number> codes, EmittedTexts texts);
  Result<> test_few(Codes codes, const Number* given, std::span<Number> values, EmittedTexts texts);
  bool remember(Codes& codes, Codes others, std::size_t rows, EmittedTexts texts);
  Result<bool> test(std::string_view text, std::string_view other);

  const Term& term_;
  Meter& meter_;
  std::vector<std::uint8_t> known_;
  EmittedTexts::Dictionary lasting_;  // Whose codes those are, if it has an edition.
};

}  // namespace th::query
