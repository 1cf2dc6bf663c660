#pragma once

#include "archive/format.h"

// What a standby and its primary tell each other through the archive. All block.
namespace th::archive {

inline constexpr const char* kOtherSuccessor = "other_successor";
inline constexpr const char* kArchiveStopped = "archive_stopped";

// What the primary has said, as of one head.
struct Marks {
  std::optional<Epoch> handed_over;
  bool is_stopped = false;
};

Result<Marks> read_marks(ObjectStore& store, std::uint64_t label, const Head& head);
// False also if that cannot be read.
bool is_marked_as_stopped(ObjectStore& store, std::uint64_t label);
// By a cluster whose archive is paused. It marks that as stopped, if a standby has asked since the latest head.
Result<> answer_inquiry(ObjectStore& store, ClusterId own);

// Fails if the primary would not hand over to this standby. It changes nothing.
Result<> check_successor(ObjectStore& store, const Successor& own, const Head& head);
// Stops the primary for good. Of several standbys at most one succeeds.
Result<> ask_to_hand_over(ObjectStore& store, const Successor& own, const Head& head);

std::unexpected<Error> archive_stopped();
std::unexpected<Error> other_successor();

}  // namespace th::archive
