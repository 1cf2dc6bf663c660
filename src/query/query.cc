#include "query/query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>
#include <simdjson.h>

#include <mutex>

#include "base/codec.h"
#include "ingest/formats/bad_input.h"
#include "query/plan/planner.h"
#include "query/run/reducer.h"
#include "query/run/row_stage.h"
#include "query/sql/refusal.h"

namespace th::query {
namespace {

// The first half of a query's hash. It ends with the version of RowPlan, and of what its terms compute.
constexpr std::string_view kHashMark = "tallyhost-sql-01";
// A usual program takes 2 KiB.
constexpr std::size_t kMostKeptArgumentBytes = 1_MiB;
constexpr std::size_t kLeastCountedBytes = 512;

Digest hash_of(std::string_view args) {
  Digest hash = sha256(args);
  std::ranges::copy(kHashMark, hash.begin());
  return hash;
}

class Query final : public Program {
 public:
  Query(const Digest& hash, RowPlan plan, abi::Stage stage) : hash_(hash), plan_(std::move(plan)) {
    manifest_.stages.push_back(std::move(stage));
  }

  const abi::Manifest& manifest() const override { return manifest_; }
  bool needs_rebuild() const override { return false; }
  void trim() const override {}

  Result<abi::Decision> handle(std::uint32_t /*route*/, const abi::Request& /*request*/,
                               const Allowance& /*allowance*/) const override {
    return fail(Code::internal, "no_such_route", "a query has no routes");
  }

  Result<abi::Decision> reduce(std::uint32_t /*stage*/, const abi::Reduction& input,
                               const Allowance& allowance) const override {
    const auto tallies = abi::PartialReader::read(input.partial);
    if (!tallies || !(tallies->empty() || std::ranges::equal(*tallies, manifest_.stages[0].tallies, is_laid_out)))
      return fail(Code::internal, "bad_partial", "the partial of a query lacks the tallies of its plan");
    const GroupPlan groups = TH_TRY(decode<GroupPlan>(input.state));
    return abi::Response{200, "application/json", TH_TRY(reduce_groups(plan_, groups, *tallies, allowance))};
  }

  Result<Bytes> run_partitions(std::uint32_t /*stage*/, std::string_view /*args*/, RowSource& /*rows*/,
                               const Allowance& /*allowance*/) const override {
    return fail(Code::internal, "no_such_stage", "a query has only a `row` stage");
  }

  Result<> run_shaped(std::uint32_t /*stage*/, std::string_view /*args*/, ColumnSource& source, EmitSink& sink,
                      const Allowance& allowance) const override {
    if (allowance.time_left <= Duration::zero())
      return fail(Code::deadline, "slow_function", "the deadline passed before the query could start");
    return run_rows(plan_, source, sink, allowance);
  }

  Result<Digest> row_digest(std::uint32_t /*stage*/, std::string_view /*args*/,
                            const Allowance& /*allowance*/) const override {
    return hash_;
  }

 private:
  static bool is_laid_out(const abi::TallyView& tally, const abi::TallyLayout& layout) {
    return tally.header.key_kind == layout.key_kind && (!layout.scalar || tally.size() <= 1) &&
           std::ranges::equal(tally.columns, layout.columns, {}, &abi::ColumnView::header);
  }

  const Digest hash_;
  const RowPlan plan_;
  abi::Manifest manifest_;
};

// The programs that this process has made lately.
class Programs {
 public:
  std::shared_ptr<const Program> find(const Digest& hash) {
    const std::lock_guard lock(mutex_);
    const auto found = programs_.find(hash);
    return found != programs_.end() ? found->second : nullptr;
  }

  void keep(const Digest& hash, std::shared_ptr<const Program> program, std::size_t argument_bytes) {
    const std::lock_guard lock(mutex_);
    if ((kept_bytes_ += std::max(argument_bytes, kLeastCountedBytes)) > kMostKeptArgumentBytes) {
      programs_.clear();
      kept_bytes_ = argument_bytes;
    }
    programs_.emplace(hash, std::move(program));
  }

 private:
  std::mutex mutex_;
  std::map<Digest, std::shared_ptr<const Program>> programs_;
  std::size_t kept_bytes_ = 0;
};

// A name without quotes has lost its case.
Result<const std::pair<const std::string, TableInfo>*> find_table(const Catalog& catalog, const std::string& name,
                                                                  std::string_view readable) {
  if (name.empty()) return bad_sql("it needs a table in FROM");
  const auto is_like = [&](const auto& table) { return absl::EqualsIgnoreCase(table.first, name); };
  auto found = catalog.tables.find(name);
  if (found == catalog.tables.end() && std::ranges::count_if(catalog.tables, is_like) == 1)
    found = std::ranges::find_if(catalog.tables, is_like);
  const bool exists = found != catalog.tables.end();
  const bool is_listed =
      exists ? readable.contains(fmt::format(" {} ", found->first))
             : absl::AsciiStrToLower(std::string(readable)).contains(fmt::format(" {} ", absl::AsciiStrToLower(name)));
  if (!readable.contains(" * ") && !is_listed)
    return fail(Code::forbidden, "no_right", "the caller does not have the right to read {}", quoted_text(name));
  if (!exists) return fail(Code::not_found, "unknown_table", "there is no table named {}", quoted_text(name));
  return &*found;
}

Result<Statement> statement_of(const abi::Request& request) {
  simdjson::dom::parser parser;
  simdjson::dom::object body;
  std::string_view sql;
  if (parser.parse(request.body).get(body) != simdjson::SUCCESS || body.size() != 1 ||
      body["sql"].get(sql) != simdjson::SUCCESS)
    return fail(Code::bad_request, "bad_body", R"(the body must be {{"sql": "SELECT ..."}})");
  return parse(sql);
}

}  // namespace

std::string spell_readable(const Rights& rights) {
  return rights.admin ? " * " : fmt::format(" {} ", fmt::join(rights.read, " "));
}

Result<Prepared> prepare(const abi::Request& request, const Catalog& catalog) {
  const Statement statement = TH_TRY(statement_of(request));
  const auto& [name, table] = *TH_TRY(find_table(catalog, statement.select->table, request.caller));
  Prepared prepared{.plan = TH_TRY(plan(statement, name, table.schema, request.accepted_us, catalog.level))};
  const Digest hash = hash_of(prepared.plan.args);
  prepared.version = {.artifact = hash, .native = hash, .tables = {name}};
  prepared.program = find_program(hash, prepared.plan.args);
  if (!prepared.program) return fail(Code::internal, "bad_plan", "the plan of a query is malformed");
  return prepared;
}

Result<> check_right(const abi::Request& request, const Catalog& catalog) {
  const Statement statement = TH_TRY(statement_of(request));
  const auto table = find_table(catalog, statement.select->table, request.caller);
  if (table || table.error().code == Code::not_found) return {};
  return std::unexpected(table.error());
}

bool is_query(const Digest& hash) { return std::ranges::equal(std::span(hash).first(kHashMark.size()), kHashMark); }

std::shared_ptr<const Program> find_program(const Digest& hash, std::string_view args) {
  static auto* const programs = new Programs;  // Never destroyed: threads may run during exit.
  if (auto program = programs->find(hash)) return program;
  Result<RowPlan> plan = decode<RowPlan>(args);
  if (!plan || hash != hash_of(args)) return nullptr;
  Result<abi::Stage> stage = describe(*plan);
  if (!stage) return nullptr;
  const auto program = std::make_shared<const Query>(hash, *std::move(plan), *std::move(stage));
  programs->keep(hash, program, args.size());
  return program;
}

}  // namespace th::query
