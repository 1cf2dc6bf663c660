#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/hash.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/served.h"
#include "replica/restore_step.h"
#include "tallyhost/abi/messages.h"

namespace th {

// Given out by the leader of a result group, and so never twice: a term has one leader, in one run of its process.
struct CallId {
  GroupId group;
  Term term;                 // Plus Catalog::restored_term.
  std::uint64_t serial = 0;  // Counts up from a random start.
  auto operator<=>(const CallId&) const = default;
};

std::string to_string(const CallId& id);
// Accepts only ids of result groups.
std::optional<CallId> parse_call_id(std::string_view text);

struct PartitionReceipt {
  PartitionId id;
  Term epoch;
  LogIndex index;
  NodeId node;
  std::uint64_t rows = 0;
  std::uint64_t run_us = 0;
  std::uint32_t round = 0;  // Which of the call's plans.
  Served served = Served::unknown;
  std::uint64_t read_rows = 0;
};

// A body above Limits::transfer_chunk_bytes is stored and read a piece at a time, so that no loop, log or connection
// has more than that in the way of other calls.
struct Pieces {
  std::uint32_t count = 0;
  std::uint64_t size_bytes = 0;  // Of all together.
};

// An idempotency key in its scope, and the request that used it.
struct CallKey {
  Digest key{};
  Digest fingerprint{};
  bool operator==(const CallKey&) const = default;
};

// The right that it took to get a result, and that it takes to get it again.
struct NeededRights {
  std::string service;              // To call, unless it was a query.
  std::vector<std::string> tables;  // For a query to read.

  bool operator==(const NeededRights&) const = default;
};

struct StoredResult {
  CallId id;
  PrincipalId principal;
  Digest artifact{};
  abi::Response response;
  std::optional<std::vector<PartitionReceipt>> receipt;
  std::optional<Pieces> pieces;  // Then the response has no body of its own.
  Epoch published;               // Set by the store. Zero if an earlier release or another cluster did it.
  std::optional<CallKey> key;    // Set by the store, but for the results of earlier releases.
  Since<kPinningLevel, NeededRights> needs;

  // Whether only its id and principal are left. No service can answer with this status.
  bool erased() const { return response.status == 0; }
  StoredResult tombstone() const {
    return {.id = id, .principal = principal, .response = {.status = 0}, .published = published, .key = key};
  }
};

// The refusal of a result that was erased, or of a key whose result has expired.
inline std::unexpected<Error> result_gone() {
  return fail(Code::expired, "result_expired", "the call was answered once, and its result has expired or was erased");
}

// Tells a call without a key that its node has sent again, as it does when the coordinator is slow to answer or has
// a successor, from another like it.
struct Forwarding {
  std::uint64_t draw = 0;  // Random. It also chooses the call's result group.
  std::uint64_t number = 0;
  auto operator<=>(const Forwarding&) const = default;
};

// Put-if-absent under the key or the forwarding; without either, a plain put.
struct Publish {
  std::optional<CallKey> key;
  StoredResult result;
  // From a coordinator that may have missed a RaiseFloor: the catalog that it used.
  std::optional<std::uint64_t> catalog_version;
  std::optional<Forwarding> forwarding;
  // From the group's leader, which has looked: the key was free after this entry. It spares each replica that look-up,
  // and changes no outcome.
  std::optional<LogIndex> key_free_at;
};

// Its outcome is an encoded PublishOutcome: nothing if this result was stored, else the one that was there, or
// Code::key_reused or Code::expired. A call that outlasted the retention of results gets Code::unavailable, and so
// does one from below the floor, with the reason kSuperseded.
using PublishOutcome = Result<std::optional<StoredResult>>;

// Each is committed before the Publish that counts it, and expires with its call. Until then it is loose, and an
// EraseResult takes it if it may be of another attempt at the same answer.
struct StorePiece {
  CallId id;
  std::uint32_t number = 0;
  Bytes bytes;
  std::optional<Digest> key;  // The call's.
};

// The same in the logs of format 2, which must replay as they first applied. It is never loose.
struct UnlistedPiece {
  CallId id;
  std::uint32_t number = 0;
  Bytes bytes;
};

// Ages every result by time that a leader measured on its monotonic clock, and expires those past their retention.
struct AgeResults {
  std::int64_t elapsed_us = 0;
  std::int64_t result_retention_us = 0;
  std::int64_t tombstone_retention_us = 0;
  std::optional<CallId> running;  // The leader's oldest call that may still publish. No mark may come to pass it.
};

// Calls accepted from now on must use this version of the catalog, or a later one. It is in every result group before a
// change of services or tables is acknowledged.
struct RaiseFloor {
  std::uint64_t catalog_version = 0;
};

// Turns a result into its tombstone, so that its id and its key get Code::expired. Its outcome is an encoded Result<>,
// which is Code::not_found unless the result was published for `owner`, if one is given, and has not been forgotten.
struct EraseResult {
  CallId id;
  std::optional<PrincipalId> owner;
};

// The call may have used a replaced service, and must start again at the group's leader.
inline constexpr const char* kSuperseded = "superseded";

using ResultCommand =
    std::variant<Publish, AgeResults, RestoreStep, RaiseFloor, UnlistedPiece, EraseResult, StorePiece>;

}  // namespace th
