#include "shard/stage_check.h"

#include "partial/difference.h"
#include "tallyhost/abi/partial.h"

namespace th {
namespace {

using Part = RowSample::Part;
using Visit = RowSample::Visit;
using Instance = std::vector<Visit>;  // The partitions that one instance takes.

// A few rows come this often, for a function that acts once a key has passed some count or sum. Each costs a chunk.
constexpr std::uint64_t kRepeatedRows = 16;
constexpr std::size_t kRepeats = 128;

class Check {
 public:
  Check(const RowSample& sample, absl::FunctionRef<Duration()> time_left)
      : sample_(sample), stage_(sample.stage()), time_left_(time_left) {
    for (std::size_t partition = 0; partition < sample.partitions(); ++partition) wholes_.push_back({partition});
  }

  Result<StageFinding> run() && {
    if (wholes_.empty()) return finding_;
    // A partition without rows comes last. It shows a function that reads back, even if only one other has rows.
    Instance visits;
    for (const Part& whole : wholes_) visits.push_back({whole});
    visits.emplace_back();
    std::vector<Bytes> plain;
    for (const Visit& visit : visits) plain.push_back(TH_TRY(sample_.run({&visit, 1}, 1, time_left_())));
    if (TH_TRY(adds_something(plain))) count_evidence(plain);
    for (const Bytes& partial : plain) TH_TRY(finding_.members.note(partial));

    if (stage_.combine) TH_TRY(expect(plain, {visits}, 1, "one instance takes several partitions"));
    if (stage_.additive) TH_TRY(try_cuts(plain));
    if (stage_.additive && stage_.combine) TH_TRY(expect(plain, {{wholes_}}, 1, "it takes several partitions as one"));
    if (stage_.additive) TH_TRY(try_repeats({0}, 2, "it takes every row twice, as if each had a twin"));
    if (stage_.additive) TH_TRY(try_repeats({0, 0, kRepeatedRows}, kRepeats, "it takes many rows that are alike"));
    return std::move(finding_);
  }

 private:
  static Result<bool> adds_something(std::span<const Bytes> plain) {
    return TH_TRY(find_difference(plain, std::vector(plain.size(), plain.back()))).has_value();
  }

  void count_evidence(std::span<const Bytes> plain) {
    finding_.rows = sample_.rows();
    for (const Bytes& partial : plain) finding_.fingerprint += checksum(partial);  // In any order.
  }

  Result<> try_cuts(std::span<const Bytes> plain) {
    std::vector<Instance> halves;
    std::vector<Instance> alternating;
    for (const Part& whole : wholes_) {
      const std::uint64_t middle = sample_.rows(whole.partition) / 2;
      halves.push_back({{{.partition = whole.partition, .end = middle}}});
      halves.push_back({{{.partition = whole.partition, .begin = middle}}});
      alternating.push_back({{{.partition = whole.partition, .begin = 0, .step = 2}}});
      alternating.push_back({{{.partition = whole.partition, .begin = 1, .step = 2}}});
    }
    TH_TRY(expect(plain, halves, abi::kKeepAll, "it takes a partition's rows in two parts"));
    return expect(plain, alternating, abi::kKeepAll, "it takes a partition's rows in two parts, every other row each");
  }

  Result<> try_repeats(const Part& part, std::size_t times, std::string_view how) {
    const Result<Bytes> once = sample_.run(Instance{{part}}, abi::kKeepAll, time_left_());
    if (!once) return judge(once.error(), how);
    return expect(std::vector(times, *once), {{Visit(times, part)}}, abi::kKeepAll, how);
  }

  Result<> expect(std::span<const Bytes> plain, const std::vector<Instance>& instances, std::uint32_t depth,
                  std::string_view how) {
    if (finding_.slip) return {};
    const auto differing = [&]() -> Result<std::optional<std::string>> {
      std::vector<Bytes> outputs;
      for (const Instance& visits : instances) outputs.push_back(TH_TRY(sample_.run(visits, depth, time_left_())));
      return find_difference(plain, outputs);
    }();
    if (!differing) return judge(differing.error(), how);
    if (*differing) note_slip(fmt::format("gives another partial when {}: its member '{}' differs", how, **differing));
    return {};
  }

  // For an error that the plain run did not have.
  Result<> judge(const Error& error, std::string_view how) {
    if (error.code == Code::failed) {
      note_slip(fmt::format("fails when {}", how), ": " + error.detail);
    } else if (error.code == Code::budget) {
      finding_.rows = 0;
    } else if (!finding_.slip) {
      return std::unexpected(error);
    }
    return {};
  }

  void note_slip(std::string_view what, std::string quote = {}) {
    if (finding_.slip) return;
    finding_ = {fmt::format("{} sets {}, but {}", stage_.name, stage_.additive ? "additive" : "combine", what)};
    finding_.quote = std::move(quote);
  }

  const RowSample& sample_;
  const abi::Stage& stage_;
  absl::FunctionRef<Duration()> time_left_;
  Visit wholes_;
  StageFinding finding_;
};

}  // namespace

Result<StageFinding> check_stage(const RowSample& sample, absl::FunctionRef<Duration()> time_left) {
  return Check(sample, time_left).run();
}

}  // namespace th
