#pragma once

#include "rows/index/span_store.h"
#include "shard/run/kept_emits.h"
#include "shard/run/protocol.h"

namespace th {

// Spares a `row` function the spans of a key's rows that it has added up before, so that a busy key costs what its
// edges cost. It stands between the function and the sink. A span that is worth keeping is read after the partition's
// other rows, in chunks of its own, and what the function emits meanwhile is its sum. One thread.
class SpanSums final : public rows::SpanTaker, public EmitSink {
 public:
  // `function` is the Program::row_digest() of the job, which has one input. Both outlive this.
  SpanSums(const Job& job, const abi::Stage& stage, const Digest& function)
      : job_(job), tallies_(stage.tallies), function_(function) {}

  // What the function is to emit to.
  EmitSink& in_front_of(EmitSink& sink) {
    sink_ = &sink;
    return *this;
  }
  // Before the scan of each partition. `listed` says that it has keys, and so uses no index.
  void begin(const rows::TableVersion& table, bool listed);
  // After each chunk.
  void count(std::uint32_t rows) { span_rows_ += rows; }
  // When the scan has ended: a span to scan next, or null once the sink has all of the partition.
  Result<const rows::KeySpan*> next_span();
  // The rows that the function was spared since the last call.
  std::uint64_t take_spared_rows() { return std::exchange(spared_rows_, 0); }

  Result<bool> take(const rows::SpanName& name, const rows::KeySpan& span) override;
  Result<> add(const Emitted& emitted) override;

 private:
  struct Due {
    rows::SpanStore::Key key;
    rows::KeySpan span;
  };

  std::array<std::uint64_t, 2> family();

  const Job& job_;
  std::span<const abi::TallyLayout> tallies_;
  const Digest function_;
  EmitSink* sink_ = nullptr;
  const rows::TableVersion* table_ = nullptr;
  bool listed_ = false;
  const rows::Shape* family_shape_ = nullptr;
  std::array<std::uint64_t, 2> family_{};
  std::vector<Due> due_;
  std::optional<EmitRecorder> recorder_;  // Of the last of those, while it is read.
  std::uint64_t span_rows_ = 0;
  std::uint64_t spared_rows_ = 0;
  Bytes sums_;
  std::optional<EmitPlayer> player_;
};

}  // namespace th
