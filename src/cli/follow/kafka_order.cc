#include "cli/follow/kafka_order.h"

#include <librdkafka/rdkafka.h>

#include <array>

#include "ingest/formats/bad_input.h"

namespace th::follow {
namespace {

// The defaults of the clients for Java, for C and for Go.
constexpr std::array kPartitioners{rd_kafka_msg_partitioner_murmur2, rd_kafka_msg_partitioner_consistent,
                                   rd_kafka_msg_partitioner_fnv1a};

// The part of a placement that also explains this message.
RowOrder::Placement narrowed(RowOrder::Placement placement, const RowOrder::Message& message) {
  if (placement.partitions == 1 && message.partition == 0) return placement;
  if (message.spelling == 0 || message.spelling != placement.spelling) return {placement.partitions};
  for (unsigned bit = 1; const auto partitioner : kPartitioners) {
    const std::int32_t home = partitioner(nullptr, message.key.data(), message.key.size(),
                                          static_cast<std::int32_t>(placement.partitions), nullptr, nullptr);
    if (std::cmp_not_equal(home, message.partition)) placement.partitioners &= static_cast<std::uint8_t>(~bit);
    bit <<= 1U;
  }
  return placement;
}

}  // namespace

Result<> RowOrder::admit(const Message& message, std::int64_t now_us) {
  const bool is_first = state_.placement.partitions == 0;
  Placement placement = is_first ? Placement() : narrowed(state_.placement, message);
  const bool fits = placement.partitioners != 0;
  if (!fits) placement = narrowed({partitions_, message.spelling, (1U << kPartitioners.size()) - 1}, message);
  const bool is_new = !fits && (!is_first || placement.partitioners == 0);
  if (message.needs_order && (is_new || state_.has_new_placement)) {
    return bad_value(
        "a delete without a version, or an update without a long value, has no order with changes of its row in other "
        "partitions, and the messages here do "
        "not all lie where their keys belong. Give deletes their versions, as REPLICA IDENTITY FULL does, or give "
        "each message a key of columns of the primary key");
  }
  if (is_new && state_.has_needed_order) {
    return bad_value(
        "it is not placed by its key as the messages before it were, so it has no order with an update without a long "
        "value, or a delete without a "
        "version, that has just been stored. Give deletes their versions, as REPLICA IDENTITY FULL does");
  }
  state_.placement = placement;
  if (is_new) std::tie(state_.has_new_placement, new_placement_us_) = std::pair(true, now_us);
  if (message.needs_order) std::tie(state_.has_needed_order, needed_order_us_) = std::pair(true, now_us);
  return {};
}

void RowOrder::note_current(std::int64_t time_us) {
  if (time_us > new_placement_us_) state_.has_new_placement = false;
  if (time_us > needed_order_us_) state_.has_needed_order = false;
}

}  // namespace th::follow
