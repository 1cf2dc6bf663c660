#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/cluster_file.h"

// The processes of a local cluster. A recorded pid may have passed to a stranger, so each is checked before use.
namespace th {

// Runs this program in the background, with its output appended to `log`. It gets a process group of its own but stays
// in the caller's session: in one session each, the kernel would share out the CPU by node and ignore thread
// priorities.
Result<int> spawn_self(std::vector<std::string> arguments, const std::filesystem::path& log);

// Whether the pid belongs to `tallyhost node` on this node's data folder.
bool is_running(const ClusterFile::Node& node);
// Whether a node of another folder listens at its URL, as that of a copy or of the original may.
bool is_displaced(const ClusterFile::Node& node);
// Waits for a node that may have just been killed to let go of its ports and files. False if it is still running.
bool await_exit(const ClusterFile::Node& node, Duration patience);
// Asks the running ones to stop, and kills those that do not. Returns how many were running.
Result<std::size_t> stop_nodes(const std::vector<ClusterFile::Node>& nodes);

Result<> check_port_free(std::uint16_t port);

}  // namespace th
