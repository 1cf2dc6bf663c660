#pragma once

#include <filesystem>

#include "base/ids.h"
#include "env/files.h"

// A data folder knows its node by an empty file, "node-ID.id", and its *home*, the machine and path at which it runs,
// by another, "home-HASH". A clone of a stopped node looks to the cluster just like a node that was moved, so a folder
// changes its home only on the operator's word. All of these block.
namespace th {

// Refuses, with the reason kWrongFolder and without changing anything, a folder that is neither empty nor this node's.
// So it does one that has another home. An empty one is marked. One of a release that made no marks passes, and its log
// then tells whose it is.
Result<> claim_data_folder(const std::filesystem::path& folder, NodeId node);

// Adds the marks that the folder lacks, once the node has opened its log.
Result<> mark_data_folder(const std::filesystem::path& folder, NodeId node);

// From now on, the folder and all copies of it are refused until they are adopted. Its node must be stopped.
Result<> release_data_folder(const std::filesystem::path& folder);
// What is known of the folder from which an adopted one was copied.
enum class Original : std::uint8_t {
  released,
  gone,       // By the operator's word. The node may still be a clone, so see archive::Adoption.
  local_one,  // It is of a local cluster, which knows itself whether it was copied.
};
// The next start gives the folder its home.
Result<> adopt_data_folder(const std::filesystem::path& folder, Original original);

// Gives the operator's word to the node that runs on the folder. See cluster/membership/voucher.h. A word that a node
// finds at its start may have been copied with the folder, so it does not count.
Result<> vouch_for_data_folder(const std::filesystem::path& folder);
// Removes that word, and returns whether it was there.
bool take_word(const std::filesystem::path& folder);
// Whoever starts a node gives the word for that start by setting this variable.
inline constexpr const char* kVouchedVariable = "TALLYHOST_VOUCHED";
// Names a file. While that exists, the node is of a copied cluster whose catalog may name the original's archive.
inline constexpr const char* kCopyMarkVariable = "TALLYHOST_COPY_MARK";

}  // namespace th
