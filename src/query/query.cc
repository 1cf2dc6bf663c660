#include "query/query.h"

#include <mutex>

#include "base/codec.h"
#include "query/run/row_stage.h"

namespace th::query {
namespace {

// The first half of a query's hash. It ends with the version of RowPlan, and of what its terms compute.
constexpr std::string_view kHashMark = "tallyhost-sql-01";
// A usual program takes 2 KiB.
constexpr std::size_t kMostKeptArgumentBytes = 1_MiB;
constexpr std::size_t kLeastCountedBytes = 512;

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

  Result<abi::Decision> reduce(std::uint32_t /*stage*/, const abi::Reduction& /*input*/,
                               const Allowance& /*allowance*/) const override {
    return fail(Code::internal, "no_such_stage", "the partial of a query goes to its round");
  }

  Result<Bytes> run_partitions(std::uint32_t /*stage*/, std::string_view /*args*/, RowSource& /*rows*/,
                               const Allowance& /*allowance*/) const override {
    return fail(Code::internal, "no_such_stage", "a query has no `partition` stage");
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

}  // namespace

Digest hash_of(std::string_view args) {
  Digest hash = sha256(args);
  std::ranges::copy(kHashMark, hash.begin());
  return hash;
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
