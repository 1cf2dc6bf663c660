#include "query/round.h"

#include "base/contains.h"
#include "catalog/columns.h"
#include "query/catalog/catalog_rows.h"
#include "query/run/explain.h"
#include "query/tables.h"

namespace th::query {
namespace {

// What stays the same from a query's start to its end.
struct Asked {
  Asked(const Question& question, Statement statement, std::shared_ptr<const Catalog> catalog)
      : question{.readable = question.readable,
                 .now_us = question.now_us,
                 .most_rows = question.most_rows,
                 .session = question.session},
        statement(std::move(statement)),
        catalog(std::move(catalog)),
        objects(*this->catalog, question.readable, question.session) {}

  // Without a stored table, no host has to know its terms.
  Level level() const { return tables.empty() ? this_release().newest : catalog->level; }

  Question question;  // Without its text.
  Statement statement;
  std::optional<Statement> described;  // In a session, if it has parameters: with stand-ins for those that have types.
  std::shared_ptr<const Catalog> catalog;
  Objects objects;
  std::vector<std::string> tables;
  std::map<std::string, Schema> schemas;  // Of those.
  std::map<const Layout*, MemoryTable> memory;
};

// All rights are checked before anything else is said of the statement.
Result<std::shared_ptr<Asked>> ask(const Question& question, std::shared_ptr<const Catalog> catalog, Work& work,
                                   bool describes = false) {
  auto asked = std::make_shared<Asked>(
      question, TH_TRY(parse(question.sql, {question.parameters, question.parameter_types, describes})),
      std::move(catalog));
  for (const TableName& name : asked->statement.parsed->tables) {
    if (const Layout* const layout = find_layout(name, question.readable, *asked->catalog)) {
      asked->memory[layout];
      continue;
    }
    Table table = TH_TRY(find_stored_table(name, question.readable, *asked->catalog));
    if (contains(asked->tables, table.name)) continue;
    asked->schemas[table.name] = schema_for_queries(*asked->catalog, table.name);
    asked->tables.push_back(std::move(table.name));
  }
  for (auto& [layout, table] : asked->memory)
    table = TH_TRY(catalog_table(*layout, describes ? nullptr : &asked->objects, work));
  return asked;
}

// One pass of the planner. It asks for the rows of trees in the same order each time, up to the first that is unknown.
class Planning final : public Surroundings {
 public:
  Planning(const Asked& asked, std::span<const Relation> known, std::span<const std::string> crowded,
           std::uint64_t call_bytes, Remedies remedies = {})
      : asked_(asked), known_(known), crowded_(crowded), call_bytes_(call_bytes), remedies_(remedies) {}

  Result<QueryPlan> run() { return run(asked_.statement, Purpose::run); }
  Result<QueryPlan> run(const Statement& statement, Purpose purpose) {
    return plan(statement, *this, asked_.question.now_us, asked_.level(), asked_.question.most_rows, purpose);
  }
  // The trees whose rows it has asked for in vain. Only the first is planned for good.
  const std::vector<Tree>& unknown() const { return unknown_; }

  Result<Table> find_table(const TableName& name) const override {
    const Layout* const layout = find_layout(name, asked_.question.readable, *asked_.catalog);
    if (layout != nullptr) return Table{layout->name, nullptr, &asked_.memory.at(layout)};
    Table table = TH_TRY(find_stored_table(name, asked_.question.readable, *asked_.catalog));
    table.schema = &asked_.schemas.at(table.name);
    return table;
  }

  const Objects& objects() const override { return asked_.objects; }

  const Session* session() const override { return asked_.question.session ? &*asked_.question.session : nullptr; }

  std::uint64_t call_bytes() const override { return call_bytes_; }

  bool sends_rows_to(const std::string& table) const override { return contains(crowded_, table); }

  Remedies remedies() const override { return remedies_; }

  const Relation* rows_of(const Tree& tree) override {
    if (given_ < known_.size()) return &known_[given_++];
    unknown_.push_back(tree);
    return nullptr;
  }

 private:
  const Asked& asked_;
  const std::span<const Relation> known_;
  const std::span<const std::string> crowded_;
  const std::uint64_t call_bytes_;
  const Remedies remedies_;
  std::size_t given_ = 0;
  std::vector<Tree> unknown_;
};

// Gives each parameter without a type that of its place. Where `only_if_needed`, one that is used once and is not cast
// stays without, as a quoted constant does.
Result<std::vector<Oid>> settle_types(const Asked& asked, const Question& question, bool only_if_needed) {
  std::vector<Oid> types = question.parameter_types;
  std::ranges::replace(types, oid::kUnknown, 0U);
  types.resize(std::max(types.size(), asked.statement.text.uses().size()));
  if (!contains(types, 0U)) return types;
  const Statement statement = TH_TRY(parse(question.sql, {{}, types, /*are_unknown=*/true}));
  Planning planning(asked, {}, {}, 0);
  for (const auto& [number, type] : TH_TRY(type_parameters(statement, planning, asked.level()))) {
    if (!only_if_needed || type.is_cast || statement.text.uses()[number - 1] > 1) types[number - 1] = type.oid;
  }
  if (!only_if_needed) std::ranges::replace(types, 0U, oid::kText);
  return types;
}

// For a session, whose parameters each have one type.
Result<> settle_parameters(Asked& asked, const Question& question) {
  const std::vector<Oid> types = TH_TRY(settle_types(asked, question, /*only_if_needed=*/true));
  if (types != question.parameter_types) asked.statement = TH_TRY(parse(question.sql, {question.parameters, types}));
  if (Result<Statement> described = parse(question.sql, {question.parameters, types, /*are_unknown=*/true}))
    asked.described = *std::move(described);
  return {};
}

Result<std::vector<Heading>> describe_headings(const Asked& asked, const Statement& statement) {
  std::vector<Heading> headings = TH_TRY(Planning(asked, {}, {}, 0).run(statement, Purpose::describe)).headings;
  for (Heading& heading : headings) {
    if (!statement.text.uses().empty() && heading.precision > Terms::kMostCellDigits && heading.scale != 0)
      heading.precision = 0;
  }
  return headings;
}

// A plan types a number by the values of parameters and subqueries, and a session is told what any of them would fit.
void widen_headings(const Asked& asked, std::vector<Heading>& headings) {
  using enum Heading::Sort;
  if (std::ranges::none_of(headings, [](const Heading& heading) { return heading.sort <= decimal; })) return;
  const Result<std::vector<Heading>> described =
      describe_headings(asked, asked.described ? *asked.described : asked.statement);
  for (std::size_t at = 0; described && at < std::min(headings.size(), described->size()); ++at) {
    const Heading& wider = (*described)[at];
    if (headings[at].sort <= wider.sort && wider.sort <= decimal) headings[at] = wider;
  }
}

bool is_laid_out(const abi::TallyView& tally, const abi::TallyLayout& layout) {
  return tally.header.key_kind == layout.key_kind && (!layout.scalar || tally.size() <= 1) &&
         std::ranges::equal(tally.columns, layout.columns, {}, &abi::ColumnView::header);
}

bool is_too_much(const Error& error) {
  return error.code == Code::budget &&
         contains(std::array<std::string_view, 3>{"keys", "partial_bytes", "memory"}, error.reason);
}

// The next that could mend what the stage has met.
std::optional<Remedies> with_remedy(Remedies tried, const StagePlan& stage, const Error& error) {
  if (stage.is_looked_up && (is_too_much(error) || error.reason == "overflow") &&
      !std::exchange(tried.narrows_lookups, true))
    return tried;
  if (stage.lists_rows) return std::nullopt;
  if (error.reason == "overflow") return std::exchange(tried.splits, true) ? std::nullopt : std::optional(tried);
  if (!is_too_much(error)) return std::nullopt;
  if (stage.may_prune && !std::exchange(tried.prunes, true)) return tried;
  if (stage.may_be_windowed && !std::exchange(tried.windows_groups, true)) return tried;
  if (stage.may_be_parted && !std::exchange(tried.parts_groups, true)) return tried;
  if (stage.may_add_floats && !std::exchange(tried.adds_floats, true)) return tried;
  return std::nullopt;
}

// About what a pass over a long statement takes. So the cap on CPU also bounds their number.
constexpr std::uint64_t kCellsOfAPass = 10'000;
constexpr std::uint64_t kUnleasedBytes = 1_MiB;

}  // namespace

struct Round::Progress {
  std::shared_ptr<const Asked> asked;
  std::shared_ptr<MemoryAccount::Holder> holder;  // Of all its leases, so that it never waits for itself.
  StageResults stages;
  std::vector<Relation> known;   // The rows of the trees that the planner has asked for.
  std::uint64_t size_bytes = 0;  // Of both.
  std::uint64_t leased_bytes = 0;
  std::vector<std::shared_ptr<const MemoryAccount::Lease>> leases;  // Each round adds one for what it has added.
  std::vector<std::string> crowded;                                 // Tables whose groups for a join have met a cap.
  Remedies remedies;

  // Being run: the statement's own, or else one that its planner has asked for.
  Tree tree;
  std::optional<QueryPlan> whole;

  void forget_plan() {
    known.clear();
    tree = nullptr;
    whole.reset();
  }
};

namespace {

template <class Take>
Result<Step> take_step(Round::Progress progress, const Allowance& allowance, Take take) {
  const std::shared_ptr<MemoryAccount::Holder> holder = progress.holder;
  const MemoryAccount::Scope scope(holder);
  Work work(allowance);
  work.count_as_leased(progress.leased_bytes);
  Result<Step> step = take(std::move(progress), work);
  if (!step && step.error().reason == kOutgrown) step.error().reason = "memory";
  return step;
}

}  // namespace

Result<Description> describe(const Question& question, std::shared_ptr<const Catalog> catalog) {
  Work work({});
  const std::shared_ptr<const Asked> asked = TH_TRY(ask(question, std::move(catalog), work, /*describes=*/true));
  std::vector<Oid> types = TH_TRY(settle_types(*asked, question, /*only_if_needed=*/false));
  std::vector<Heading> headings =
      TH_TRY(describe_headings(*asked, TH_TRY(parse(question.sql, {{}, types, /*are_unknown=*/true}))));
  if (asked->statement.parsed->is_explained) headings = {explanation_heading()};
  return Description{std::move(headings), std::move(types)};
}

Result<Step> Round::start(const Question& question, std::shared_ptr<const Catalog> catalog,
                          const Allowance& allowance) {
  return take_step(
      {.holder = std::make_shared<MemoryAccount::Holder>()}, allowance,
      [&](Progress progress, Work& work) { return begin(question, std::move(catalog), std::move(progress), work); });
}

Result<Step> Round::begin(const Question& question, std::shared_ptr<const Catalog> catalog, Progress progress,
                          Work& work) {
  const std::shared_ptr<Asked> asked = TH_TRY(ask(question, std::move(catalog), work));
  if (question.session && !question.parameters.empty()) TH_TRY(settle_parameters(*asked, question));
  progress.asked = asked;
  for (const auto& [layout, table] : progress.asked->memory) progress.size_bytes += table.rows.size_bytes();
  if (!progress.asked->statement.parsed->is_explained) return advance(std::move(progress), work);
  Planning planning(*progress.asked, {}, {}, work.budget().call_bytes);
  const Tree last = TH_TRY(planning.run()).tree;
  std::vector<Tree> trees = planning.unknown();
  trees.push_back(last);
  return explain(trees, work);
}

Result<Step> Round::resume(std::string_view partial, const Allowance& allowance) const {
  const auto tallies = abi::PartialReader::read(partial);
  if (!tallies ||
      !(tallies->empty() || std::ranges::equal(*tallies, program_->manifest().stages[0].tallies, is_laid_out)))
    return fail(Code::internal, "bad_partial", "the partial of a query lacks the tallies of its plan");
  return take_step(*progress_, allowance, [&](Progress progress, Work& work) -> Result<Step> {
    TH_TRY(work.hold(progress.size_bytes));
    Relation groups = TH_TRY(read_groups(std::get<StagePlan>(stage_->plan), *tallies, work));
    progress.size_bytes += groups.size_bytes();
    progress.stages.add(stage_, std::move(groups));
    return advance(std::move(progress), work);
  });
}

bool Round::reads_catalog() const { return !progress_->asked->memory.empty(); }

bool Round::is_crowded(const Error& error) const {
  const auto& stage = std::get<StagePlan>(stage_->plan);
  return is_too_much(error) && stage.is_joined && !contains(progress_->crowded, stage.rows.table);
}

bool Round::has_other_plan(const Error& error) const {
  return is_crowded(error) || with_remedy(progress_->remedies, std::get<StagePlan>(stage_->plan), error);
}

Result<Step> Round::take_other_plan(const Error& error, const Allowance& allowance) const {
  const auto& stage = std::get<StagePlan>(stage_->plan);
  Progress progress = *progress_;
  if (is_crowded(error)) {
    progress.crowded.push_back(stage.rows.table);
  } else {
    progress.remedies = with_remedy(progress.remedies, stage, error).value_or(progress.remedies);
  }
  progress.forget_plan();
  return take_step(std::move(progress), allowance, advance);
}

Error Round::with_advice(Error error) const {
  const auto& stage = std::get<StagePlan>(stage_->plan);
  if (stage.lists_rows && progress_->crowded.empty() && (is_too_much(error) || error.reason == "rows")) {
    error.detail += fmt::format("; for so many rows of {}, give a condition or a LIMIT, or use `tallyhost export`",
                                stage.rows.table);
  } else if (is_too_much(error)) {
    error.detail += fmt::format(
        "; so many groups, distinct values or keys of a join in {} would need a shuffle of rows, which is not "
        "supported",
        stage.rows.table);
  }
  return error;
}

Result<Step> Round::advance(Progress progress, Work& work) {
  Round round;
  while (true) {
    work.hold_only(progress.size_bytes);
    if (!progress.tree) {
      Planning planning(*progress.asked, progress.known, progress.crowded, work.budget().call_bytes, progress.remedies);
      QueryPlan plan = TH_TRY(planning.run());
      progress.tree = planning.unknown().empty() ? plan.tree : planning.unknown()[0];
      if (planning.unknown().empty()) progress.whole = std::move(plan);
      TH_TRY(work.spend(kCellsOfAPass));
    }
    round.stage_ = progress.stages.first_missing(progress.tree);
    if (round.stage_) break;
    Result<Relation> executed = execute(std::exchange(progress.tree, {}), progress.stages, work);
    // It may be a subquery that no row needs.
    if (!executed && executed.error().reason == "overflow" && !progress.whole &&
        !std::exchange(progress.remedies.splits, true)) {
      progress.forget_plan();
      continue;
    }
    Relation rows = TH_TRY(std::move(executed));
    if (progress.whole) {
      for (const auto& column : rows.columns) TH_TRY(check_values(*column));
      if (progress.asked->question.session && (progress.asked->described || !progress.known.empty()))
        widen_headings(*progress.asked, progress.whole->headings);
      return Answer{std::move(progress.whole->headings), std::move(rows), progress.whole->lists_rows,
                    !progress.asked->tables.empty() || !progress.asked->memory.empty()};
    }
    progress.size_bytes += rows.size_bytes();
    progress.known.push_back(std::move(rows));
  }
  StageResults with_this = progress.stages;
  with_this.add(round.stage_, {});
  round.is_last_ = progress.whole && !with_this.first_missing(progress.tree);
  const Digest hash = hash_of(round.plan().args);
  round.version_ = {.artifact = hash, .native = hash, .tables = progress.asked->tables};
  note_seen_tables(*progress.asked->catalog, round.version_);
  round.program_ = find_program(hash, round.plan().args);
  if (!round.program_) return fail(Code::internal, "bad_plan", "the plan of a query is malformed");
  if (const std::uint64_t added = progress.size_bytes - progress.leased_bytes; added > kUnleasedBytes) {
    progress.leases.push_back(std::make_shared<const MemoryAccount::Lease>(TH_TRY(work.leave_lease(added))));
    progress.leased_bytes = progress.size_bytes;
  }
  round.progress_ = std::make_shared<const Progress>(std::move(progress));
  return std::make_shared<const Round>(std::move(round));
}

}  // namespace th::query
