#pragma once

#include "catalog/catalog.h"
#include "query/plan/planner.h"
#include "query/postgres/session.h"
#include "query/query.h"
#include "query/step.h"

// A query on its coordinator. Its plan is a tree, whose stages run one after another like the plans of a service, and
// whose other nodes run between them. Safe from any thread.
namespace th::query {

struct Question {
  std::string sql;
  std::vector<Parameter> parameters;
  std::vector<Oid> parameter_types;  // Zero, or none, leaves it to the parameter's place.
  std::string readable;              // See spell_readable().
  std::int64_t now_us = 0;
  std::uint64_t most_rows = UINT64_MAX;  // As if the statement had no higher LIMIT.
  std::optional<Session> session;        // With one, names and times follow PostgreSQL's rules.
};

struct Description {
  std::vector<Heading> headings;
  std::vector<Oid> parameter_types;  // None is zero.
};

// Without running anything, and without the values of parameters. In a session, an answer has the same types.
Result<Description> describe(const Question& question, std::shared_ptr<const Catalog> catalog);

// A query that waits for the hosts to run one stage. Immutable, so a step that was cut short can be taken again.
class Round {
 public:
  struct Progress;

  static Result<Step> start(const Question& question, std::shared_ptr<const Catalog> catalog,
                            const Allowance& allowance);
  // With the stage's merged partial.
  Result<Step> resume(std::string_view partial, const Allowance& allowance) const;

  // If the groups that a join needs of a table are too many, the join's other side can be sent to the hosts instead.
  // Other limits have their Remedies.
  bool has_other_plan(const Error& error) const;
  Result<Step> take_other_plan(const Error& error, const Allowance& allowance) const;
  // Says what to do about a cap that the stage has met.
  Error with_advice(Error error) const;

  // Whether the answer follows, once this stage has run.
  bool is_last() const { return is_last_; }
  // Both of its hashes are that of the stage's function. Its tables are all that the statement names.
  const ServiceVersion& version() const { return version_; }
  // Whether it also names a table of the catalog, such as information_schema.columns.
  bool reads_catalog() const;
  const std::shared_ptr<const Program>& program() const { return program_; }
  const abi::Plan& plan() const { return std::get<StagePlan>(stage_->plan).plan; }

 private:
  static Result<Step> begin(const Question& question, std::shared_ptr<const Catalog> catalog, Progress progress,
                            Work& work);
  static Result<Step> advance(Progress progress, Work& work);
  bool is_crowded(const Error& error) const;

  std::shared_ptr<const Progress> progress_;
  Tree stage_;
  bool is_last_ = false;
  ServiceVersion version_;
  std::shared_ptr<const Program> program_;
};

// Of a request to POST /v1/query.
Result<Question> question_of(const abi::Request& request);

}  // namespace th::query
