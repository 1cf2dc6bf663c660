#pragma once

#include <deque>

#include "base/memory_account.h"
#include "shard/run/protocol.h"

namespace th {

// Part of one encoded Replies.
struct ReplyPiece {
  static constexpr MessageKind kKind{305, Lane::calls};
  static constexpr std::size_t kMostBytes = 128_KiB;  // A link of 1 MB/s takes a third of Limits::give_up_host_after.
  using Reply = bool;                                 // Says only that it has arrived.

  std::uint64_t serial = 0;
  std::uint64_t offset = 0;
  bool last = false;
  std::string_view bytes;
};

// Sends large replies to one coordinator in pieces, of which only a few are under way. So they never overflow the
// link's queue, small replies pass them, and each piece shows that this host is alive. Loop thread only.
class ReplyStream {
 public:
  ReplyStream(Env& env, Bus& bus, NodeId coordinator);

  // Gives a retryable error if too much is waiting already. Replies that have not begun to leave by `deadline` are
  // dropped.
  Result<> send(const Replies& replies, Instant deadline);
  bool idle() const { return waiting_.empty(); }

 private:
  struct Waiting {
    std::uint64_t serial;
    Bytes bytes;
    Instant deadline;
    MemoryAccount::Lease lease;
    std::size_t sent_bytes = 0;
  };

  void send_pieces();
  void drop_first();

  Env& env_;
  Bus& bus_;
  const NodeId coordinator_;
  std::deque<Waiting> waiting_;
  std::uint64_t waiting_bytes_ = 0;
  std::uint64_t last_serial_;  // Starts at random, so that pieces of an earlier run fit nothing.
  std::size_t under_way_ = 0;
};

// Puts together what one host's ReplyStream sends.
class ReplyAssembly {
 public:
  // Gives the replies with their last piece, unless another was lost.
  std::optional<Replies> add(const ReplyPiece& piece);

 private:
  std::uint64_t serial_ = 0;
  Bytes bytes_;
};

}  // namespace th
