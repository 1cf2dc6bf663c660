#include "query/plan/context.h"

#include "query/sql/refusal.h"

namespace th::query {
namespace {

// Each use of an alias reads its expression again, with its lists. This many nodes and literals take about 20 ms.
constexpr std::size_t kMostVisits = 400'000;

}  // namespace

Result<Owner> Context::new_owner() {
  if (owners_ == Owners().size()) return bad_sql("it is too long: it has too many tables and selects");
  return owners_++;
}

Term Context::numbered(Term term, Input input) {
  term.low = {std::ssize(inputs_)};
  inputs_.push_back(input);
  return term;
}

void Context::hand_over(TermId input, Owner owner) {
  inputs_[terms[input].low.low].owner = owner;
  owners_by_term_.clear();
}

void Context::merge_owners(Owner from, Owner into) {
  for (Input& input : inputs_) input.owner = input.owner == from ? into : input.owner;
  owners_by_term_.clear();
}

Context::Input Context::input_of(TermId id) const {
  return terms[id].op == Op::input || terms[id].op == Op::aggregate ? inputs_[terms[id].low.low] : Input();
}

Owners Context::owners_of(TermId id) {
  for (auto next = static_cast<TermId>(owners_by_term_.size()); next <= id; ++next) {
    Owners owners;
    if (const Owner own = input_of(next).owner; own != 0) owners.set(own);
    for (const TermId arg : terms[next].args) owners |= owners_by_term_[arg];
    owners_by_term_.push_back(owners);
  }
  return owners_by_term_[id];
}

int Context::bits_of(TermId id) {
  for (auto next = static_cast<TermId>(bits_by_term_.size()); next <= id; ++next) {
    const bool is_input = terms[next].op == Op::input || terms[next].op == Op::aggregate;
    bits_by_term_.push_back(
        std::min(is_input ? input_of(next).bits : query::bits_of(terms[next], terms.all(), bits_by_term_), 128));
  }
  return bits_by_term_[id];
}

Result<TermId> Context::rewrite(TermId id, std::map<TermId, TermId>& replaced) {
  if (const auto found = replaced.find(id); found != replaced.end()) return found->second;
  Term term = terms[id];
  if (term.args.empty()) return id;
  if (term.op == Op::input) return unsupported("a subquery or a window in that place");
  for (TermId& arg : term.args) arg = TH_TRY(rewrite(arg, replaced));
  const TermId rewritten = TH_TRY(terms.add(std::move(term)));
  return replaced[id] = rewritten;
}

Result<Constant> Context::constant_at(std::uint32_t number, const Literal& literal) {
  return terms.placeholders().use(TH_TRY(constant_of(literal)), number);
}

Result<std::optional<Constant>> Context::compute(absl::FunctionRef<Result<TermId>()> make) {
  const std::size_t known = terms.all().size();
  std::optional<Constant> constant = terms.constant_at(TH_TRY(make()));
  terms.forget_after(known);
  owners_by_term_.resize(std::min(owners_by_term_.size(), known));
  bits_by_term_.resize(std::min(bits_by_term_.size(), known));
  return constant;
}

Result<> Context::visit(std::size_t cost) {
  if ((visits_ += cost) > kMostVisits) return bad_sql("it is too long, with its lists and aliases written out");
  return {};
}

}  // namespace th::query
