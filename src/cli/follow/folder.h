#pragma once

#include "cli/follow/follower.h"
#include "cli/load/loader.h"

// What the followers of a plain folder and of a Delta table share.
namespace th::follow {

load::Loading loading_of(const Options& options);

// Counts the file's rows after those that are passed over, and sets its bad ones aside.
Result<> note_rows(const Follower& follower, load::CheckedFile& file, std::uint64_t passed_rows, FeedState& state);

Result<> follow_delta(const Options& options, const std::string& root);

}  // namespace th::follow
