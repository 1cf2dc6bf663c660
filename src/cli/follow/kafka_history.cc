#include "cli/follow/kafka_history.h"

namespace th::follow {
namespace {

// Twice as many make a varint of eight bytes, so a note has room for kMostLanes.
constexpr unsigned kBits = 28;
constexpr std::uint64_t kMask = (1U << kBits) - 1;
constexpr std::uint64_t kNoDistance = 1U << (kBits - 1);

std::unexpected<Error> another_log(std::uint32_t lane, std::uint64_t offset) {
  return fail(Code::conflict, kChangesLost,
              "offset {} of partition {} no longer has the message that was read there, so the topic has been made "
              "again or has lost messages. {}",
              offset, lane, kHowToReadAnew);
}

}  // namespace

History::History(KafkaConsumer& consumer, CompactionWatch& compaction, const State& state,
                 std::span<const FeedPosition> positions)
    : consumer_(consumer),
      compaction_(compaction),
      newest_ms_(state.newest_ms != 0 ? state.newest_ms : wall_time_us() / 1000) {
  for (std::uint32_t lane = 0; lane < std::min(state.witnesses.size(), positions.size()); ++lane) {
    if (const std::uint64_t packed = state.witnesses[lane])
      witnesses_[lane] = {positions[lane].major + (packed >> kBits) - kNoDistance, packed & kMask};
  }
}

History::State History::state(std::span<const FeedPosition> positions) const {
  State state{std::vector<std::uint64_t>(positions.size()), newest_ms_};
  for (const auto& [lane, witness] : witnesses_) {
    const std::uint64_t distance = witness.offset + kNoDistance - positions[lane].major;
    if (distance <= kMask) state.witnesses[lane] = distance << kBits | (witness.hash & kMask);
  }
  return state;
}

void History::note(const KafkaConsumer::Message& message) {
  witnesses_.try_emplace(message.partition, latest_[message.partition] = KafkaConsumer::trace_of(message));
  noted_ms_ = std::max(noted_ms_, message.time_ms);
}

Result<> History::prove(Lanes lanes) {
  KafkaConsumer::Starts starts;
  for (const auto& [lane, witness] : witnesses_) {
    if (lanes == Lanes::all || latest_.contains(lane)) starts[lane] = witness.offset;
  }
  const Traces found = TH_TRY(consumer_.peek(starts));
  Traces absent;
  for (const auto& [lane, offset] : starts) {
    const KafkaConsumer::Trace& witness = witnesses_.at(lane);
    if (!found.contains(lane) || found.at(lane).offset != offset) {
      absent[lane] = witness;
    } else if ((found.at(lane).hash & kMask) != (witness.hash & kMask)) {
      return another_log(lane, witness.offset);
    }
  }
  TH_TRY(explain_absence(absent));
  newest_ms_ = std::max(newest_ms_, noted_ms_);
  for (const auto& [lane, trace] : std::exchange(latest_, {})) witnesses_[lane] = trace;
  return {};
}

Result<> History::find_missing_witnesses(std::span<const FeedPosition> positions,
                                         std::span<const std::uint64_t> firsts) {
  // The last offsets may be those of transactions' markers.
  for (const std::uint64_t distance : {1U, 2U, 64U}) {
    KafkaConsumer::Starts starts;
    for (std::uint32_t lane = 0; lane < positions.size(); ++lane) {
      const std::uint64_t next = positions[lane].major;
      if (!witnesses_.contains(lane) && next > firsts[lane])
        starts[lane] = next - std::min(distance, next - firsts[lane]);
    }
    for (const auto& [lane, trace] : TH_TRY(consumer_.peek(starts))) {
      if (trace.offset >= positions[lane].major) continue;
      witnesses_[lane] = trace;
      newest_ms_ = std::max(newest_ms_, trace.time_ms);
    }
  }
  return {};
}

// Retention takes a witness with all before it, so no message can be passed over. Compaction takes it alone, and then
// only the time of the oldest message can tell whether that has been read.
Result<> History::explain_absence(const Traces& absent) {
  KafkaConsumer::Starts starts;
  for (const auto& [lane, witness] : absent) starts[lane] = std::nullopt;
  for (const auto& [lane, oldest] : TH_TRY(consumer_.peek(starts))) {
    const std::uint64_t offset = absent.at(lane).offset;
    if (oldest.offset < offset && (oldest.time_ms > newest_ms_ || !TH_TRY(compaction_.ask())))
      return another_log(lane, offset);
  }
  return {};
}

}  // namespace th::follow
