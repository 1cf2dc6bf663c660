#pragma once

#include "env/env.h"
#include "env/object_store.h"
#include "replica/state_machine.h"
#include "results/records.h"

// A group's range of the key-value store as files, for another node. The calls block.
namespace th::results {

// Reads one snapshot of the range, or of what a peer lacks of it. The files' names start with `stem`.
// The index is that of the last entry that the snapshot has.
Result<Checkpoint> write_dump(Env& env, const Keys& keys, const std::string& folder, const std::string& stem,
                              const std::optional<Holding>& peer);

// One file of a dump that is read from the live store, and so needs no room on the node.
struct DumpPage {
  Bytes bytes;
  Bytes next;  // Where the next page begins. Empty after the last.
};
// The pages from an empty `from` on hold the results and keys that were published up to the epoch, less those that
// expire or are erased meanwhile. They may come from different replicas, each of which has applied what the last had.
Result<DumpPage> read_dump_page(Env& env, const Keys& keys, std::string_view from, Epoch through);

// The keys and values in one file.
Result<std::vector<std::pair<Bytes, Bytes>>> read_dump_file(ObjectStore& store, const Keys& keys,
                                                            const std::string& folder, const CheckpointFile& file);
// Fills an empty range, or adds what it lacks to one that has come as far as `own`. Its Progress is written last.
Result<> load_dump(Env& env, const Keys& keys, const std::string& folder, const std::vector<CheckpointFile>& files,
                   const std::optional<Progress>& own = {});

}  // namespace th::results
