#include "shard/host/reply_stream.h"

#include "base/check.h"
#include "base/limits.h"

namespace th {
namespace {

// 2 MiB, which fill a link of 10 Gbit/s with a round trip of over a millisecond.
constexpr std::size_t kMostUnderWay = 16;
// Longer than those take on any link that can carry a call.
constexpr Duration kPieceTimeout = 10s;

}  // namespace

ReplyStream::ReplyStream(Env& env, Bus& bus, NodeId coordinator)
    : env_(env), bus_(bus), coordinator_(coordinator), last_serial_(env.loop.random() >> 1) {}

Result<> ReplyStream::send(const Replies& replies, Instant deadline) {
  if (waiting_bytes_ >= env_.limits.peer_queue_bytes) {
    return fail(Code::unavailable, "overloaded", "node {} has too many partials waiting to be sent", env_.self);
  }
  TH_PROBE("replies_in_pieces");
  std::size_t most_bytes = ReplyPiece::kMostBytes;  // For all but the partials.
  for (const Report& report : replies.reports) most_bytes += report.partial ? report.partial->size() : 0;
  for (const Answer& answer : replies.answers) most_bytes += answer.bytes ? answer.bytes->size() : 0;
  Waiting next{++last_serial_, {}, deadline, MemoryAccount::Lease()};
  TH_TRY(next.lease.adopt(most_bytes));
  next.bytes.reserve(most_bytes);  // Otherwise its last byte would have it copied into twice the room.
  abi::Writer(next.bytes).put(replies);
  waiting_bytes_ += next.bytes.size();
  waiting_.push_back(std::move(next));
  send_pieces();
  return {};
}

void ReplyStream::send_pieces() {
  // The pieces take at most half of a queue that has been made small.
  const std::size_t most =
      std::clamp<std::size_t>(env_.limits.peer_queue_bytes / 2 / ReplyPiece::kMostBytes, 1, kMostUnderWay);
  while (!waiting_.empty() && under_way_ < most) {
    Waiting& first = waiting_.front();
    if (first.sent_bytes == 0 && env_.loop.now() >= first.deadline) {
      drop_first();
      continue;
    }
    const std::string_view bytes = std::string_view(first.bytes).substr(first.sent_bytes, ReplyPiece::kMostBytes);
    const ReplyPiece piece{first.serial, first.sent_bytes, first.sent_bytes + bytes.size() == first.bytes.size(),
                           bytes};
    first.sent_bytes += bytes.size();
    ++under_way_;
    bus_.ask(coordinator_, piece, kPieceTimeout, [this, serial = first.serial](const Result<bool>& arrived) {
      --under_way_;
      if (!arrived && !waiting_.empty() && waiting_.front().serial == serial) drop_first();
      send_pieces();
    });
    if (piece.last) drop_first();
  }
}

void ReplyStream::drop_first() {
  waiting_bytes_ -= waiting_.front().bytes.size();
  waiting_.pop_front();
}

std::optional<Replies> ReplyAssembly::add(const ReplyPiece& piece) {
  if (piece.offset == 0 && piece.serial != serial_) {
    serial_ = piece.serial;
    bytes_.clear();
  }
  if (piece.serial != serial_ || piece.offset != bytes_.size()) return std::nullopt;
  bytes_ += piece.bytes;
  if (!piece.last) return std::nullopt;
  Bytes whole;
  whole.swap(bytes_);
  return abi::decode<Replies>(whole);
}

}  // namespace th
