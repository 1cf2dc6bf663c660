#pragma once

#include "cli/load/named_files.h"

namespace th::load {

// A copy that nobody has asked for leaves out the rows that clients have deleted from the mirror. If the Delta table
// now has other values under such a key, that may be the erased person or a new one, so it fails.
//
// The stage has been filled from the snapshot of `reading`, and `files` are those of which it may lack rows. They are
// compared with the files of the version that the mirror has, so nothing of an erased row is ever kept.
Result<> check_left_out_rows(Client& client, const RemoteTable& stage, const Reading& reading,
                             std::uint64_t held_version, std::span<const NamedFile> files);

}  // namespace th::load
