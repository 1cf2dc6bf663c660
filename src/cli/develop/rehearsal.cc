#include "cli/develop/rehearsal.h"

#include <numeric>

#include "base/codec.h"
#include "cli/printing.h"
#include "partial/settle.h"
#include "shard/feed.h"
#include "tallyhost/abi/partial.h"
#include "tallyhost/abi/show.h"

namespace th::develop {
namespace {

constexpr std::size_t kPartitionsShown = 16;

// The partitions at some positions of a plan's targets.
class SampleSource final : public RowSource {
 public:
  SampleSource(const SampleTables& tables, const Job& job, const Targets& targets, std::size_t first, std::size_t end,
               std::uint32_t depth = 1)
      : tables_(tables), targets_(targets), feed_(job), next_(first), end_(end), depth_(depth) {}

  Result<bool> next_partition() override {
    if (next_ == end_) return false;
    version_ = tables_.version(targets_.partitions[next_]);
    TH_TRY(feed_.open(*version_, targets_, next_++));
    return true;
  }
  Result<std::uint32_t> next_chunk(std::uint32_t input, std::span<std::byte> buffer) override {
    return version_ ? feed_.next_chunk(input, buffer) : 0;
  }
  std::uint32_t depth() const override { return depth_; }
  std::uint64_t rows() const { return feed_.rows(); }

 private:
  const SampleTables& tables_;
  const Targets& targets_;
  std::shared_ptr<const PartitionVersion> version_;
  Feed feed_;
  std::size_t next_;
  std::size_t end_;
  std::uint32_t depth_;
};

Result<Disclosure> disclose(Bytes output, std::size_t sources, const abi::Budget& budget) {
  Partial partial;
  TH_TRY(partial.add(std::move(output), budget));
  return std::move(partial).disclose(static_cast<std::uint32_t>(sources), budget);
}

}  // namespace

Rehearsal::Rehearsal(const SampleTables& tables, std::shared_ptr<const Program> program,
                     std::vector<std::string> granted)
    : tables_(tables),
      version_{.tables = std::move(granted)},
      scope_{
          .catalog = std::make_shared<Catalog>(tables.catalog()), .version = &version_, .program = std::move(program)} {
}

Result<abi::Response> Rehearsal::call(const abi::Request& request) {
  const abi::Manifest& manifest = scope_.program->manifest();
  scope_.route = TH_TRY(match_route(manifest, request.method, request.path));
  scope_.budget = grant_budget(manifest.routes[scope_.route].budget, limits_);
  abi::Decision decision = TH_TRY(scope_.program->handle(scope_.route, request, allowance()));
  for (std::uint64_t plans = 0; std::holds_alternative<abi::Plan>(decision); ++plans) {
    if (plans == limits_.plans_per_call) return fail(Code::budget, "plans", "a call may run {} plans", plans);
    decision = TH_TRY(follow(std::get<abi::Plan>(std::move(decision))));
  }
  return std::get<abi::Response>(std::move(decision));
}

Result<abi::Decision> Rehearsal::follow(abi::Plan plan) {
  const BoundPlan bound = TH_TRY(bind_plan(scope_, std::move(plan), limits_));
  const Job job = TH_TRY(decode<Job>(bound.job));
  const abi::Stage& stage = scope_.program->manifest().stages[bound.stage];
  fmt::print(stderr, "{} runs on {} of {} partitions\n", printable(stage.name), bound.targets.partitions.size(),
             scope_.catalog->partitions);
  const Bytes merged = TH_TRY(run_apart(bound, job));
  fmt::print(stderr, "  merged: {}\n", TH_TRY(show(bound.stage, merged)));
  if (stage.combine && TH_TRY(run_together(bound, job)) != merged) {
    return fail(Code::failed, "cannot_combine",
                "{} sets combine, but gives another partial when one instance takes all the partitions", stage.name);
  }
  if (const auto halves = stage.additive ? TH_TRY(run_halves(bound, job)) : std::nullopt; halves && halves != merged) {
    return fail(Code::failed, "not_additive",
                "{} sets additive, but gives another partial when it takes a partition's rows in two parts",
                stage.name);
  }
  return scope_.program->reduce(bound.stage, {bound.state, merged}, allowance());
}

// Each partition has an instance and a host of its own.
Result<Bytes> Rehearsal::run_apart(const BoundPlan& plan, const Job& job) {
  const std::vector<PartitionId>& partitions = plan.targets.partitions;
  std::vector<Disclosure> hosts;
  for (std::size_t i = 0; i < partitions.size(); ++i) {
    SampleSource source(tables_, job, plan.targets, i, i + 1);
    const Result<Bytes> output = scope_.program->run_partitions(plan.stage, job.args, source, allowance());
    if (!output) {
      return fail(output.error().code, output.error().reason, "partition {}: {}", partitions[i], output.error().detail);
    }
    hosts.push_back(TH_TRY(disclose(*output, partitions.size(), scope_.budget)));
    if (i >= kPartitionsShown) continue;
    fmt::print(stderr, "  partition {}, {} rows, {} bytes: {}\n", partitions[i], source.rows(), output->size(),
               TH_TRY(show(plan.stage, *output)));
  }
  return TH_TRY(settle(hosts, scope_.budget)).partial;
}

Result<Bytes> Rehearsal::run_together(const BoundPlan& plan, const Job& job) {
  SampleSource source(tables_, job, plan.targets, 0, plan.targets.partitions.size());
  Bytes output = TH_TRY(scope_.program->run_partitions(plan.stage, job.args, source, allowance()));
  const Disclosure host = TH_TRY(disclose(std::move(output), 1, scope_.budget));
  return TH_TRY(settle({&host, 1}, scope_.budget)).partial;
}

// The earlier and the later rows of each partition have an instance each. Nothing if the table has no order.
Result<std::optional<Bytes>> Rehearsal::run_halves(const BoundPlan& plan, const Job& job) {
  Partial sum(abi::kKeepAll);
  for (std::size_t i = 0; i < plan.targets.partitions.size(); ++i) {
    const auto version = tables_.version(plan.targets.partitions[i]);
    const rows::TableVersion& table = *version->find(job.inputs[0].table);
    const rows::Shape& shape = *table.layout->shape;
    if (!shape.order) return std::nullopt;
    const std::vector middle{std::midpoint(table.history.orders().min, table.history.orders().max)};
    for (const abi::Compare side : {abi::Compare::le, abi::Compare::gt}) {
      Job half = job;
      half.inputs[0].filters.push_back({shape.schema.columns[*shape.order].id, side, middle});
      SampleSource source(tables_, half, plan.targets, i, i + 1, abi::kKeepAll);
      TH_TRY(sum.add(TH_TRY(scope_.program->run_partitions(plan.stage, job.args, source, allowance())), scope_.budget));
    }
  }
  const Disclosure host = TH_TRY(std::move(sum).disclose(1, scope_.budget));
  return TH_TRY(settle({&host, 1}, scope_.budget)).partial;
}

Result<std::string> Rehearsal::show(std::uint32_t stage, Bytes partial) const {
  const abi::Decision shown =
      TH_TRY(scope_.program->reduce(stage, {Bytes(abi::kShowPartial), std::move(partial)}, allowance()));
  const auto* const response = std::get_if<abi::Response>(&shown);
  return response != nullptr ? printable(response->body) : "";
}

}  // namespace th::develop
