#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace th {

// An immutable, synced file in the state machine's folder.
struct CheckpointFile {
  std::string name;
  std::uint64_t size_bytes = 0;
  std::uint64_t sum = 0;  // checksum() of the whole file.
};

// A state machine's content after the entry at `index`.
struct Checkpoint {
  LogIndex index;
  std::vector<CheckpointFile> files;
  Bytes meta;  // Small: it is stored in the log.
};

inline std::uint64_t size_of(const Checkpoint& checkpoint) {
  std::uint64_t size_bytes = 0;
  for (const CheckpointFile& file : checkpoint.files) size_bytes += file.size_bytes;
  return size_bytes;
}

struct Command {
  LogIndex index;
  std::string_view bytes;  // Empty for an entry of Raft's own, which only moves the applied index.
  Epoch epoch;             // When its leader took it. Zero for Raft's own, and in the entries of earlier releases.
};

// Ends the name of a file that a state machine has made from its others, and can do without.
inline constexpr std::string_view kDerivedSuffix = ".derived";

// The reason of a checkpoint's Code::disk_full, if one would need less room after a restore() from the last.
inline constexpr const char* kUnsavedMerges = "unsaved_merges";

// What a Raft group replicates. The replica never overlaps two calls of apply(), restore() or freeze().
//
// Files: once it has stored a checkpoint, and before restore(), the replica deletes all that the checkpoint does not
// name, except derived ones, which are the state machine's to delete. File names hold a random part, so that a peer's
// never clash with local ones.
class StateMachine {
 public:
  enum class Purpose : std::uint8_t {
    restart,   // For this node, so that the log can be cut. It may lean on Env::key_values.
    transfer,  // For another node: the files and meta are everything.
  };

  // How a state machine calls its replica. Safe from any thread, also after the replica has gone.
  class Host {
   public:
    virtual ~Host() = default;
    // Asks for a checkpoint soon, for example to free memory or to record a compaction.
    virtual void request_checkpoint() = 0;
    // Reports stored data as damaged. The replica stops serving and fetches a fresh copy from a peer.
    virtual void report_damage(const Error& cause) = 0;
  };

  virtual ~StateMachine() = default;

  // Called first, and again for each snapshot from a peer. A default Checkpoint means the empty state.
  virtual Result<> restore(const Checkpoint& checkpoint) = 0;

  // Applies consecutive committed entries, on Pool::apply, and returns an outcome for each. Outcomes and state depend
  // on the commands alone. An error is a local fault (Code::corrupt, io), after which the replica restores. It may stop
  // early, though not before the first, if it then waits for a checkpoint.
  virtual Result<std::vector<Bytes>> apply(std::span<const Command> commands) = 0;
  // Whether it holds so much memory that it has asked for a checkpoint, and should get no entry until that has been
  // tried. Quick, and safe from any thread.
  virtual bool waits_for_checkpoint() const { return false; }

  // Quickly fixes the state as of now. The returned job writes it out, on Pool::storage, while apply() goes on.
  // One job runs at a time, never beside restore(). If it fails, a later one covers its state.
  // If its files also hold later entries, the checkpoint's index says up to which.
  virtual Fn<Result<Checkpoint>()> freeze(Purpose purpose) = 0;

  // What a peer must know to make a copy of only what this replica lacks, given its latest checkpoint. Empty if it
  // needs a whole copy. Quick, and safe from any thread.
  virtual Bytes holding(const Checkpoint& /*latest*/) const { return {}; }
  // Freezes for a transfer to a replica with this holding(). Both that replica and this one can restore from the
  // outcome.
  virtual Fn<Result<Checkpoint>()> freeze_for(std::string_view /*holding*/) { return freeze(Purpose::transfer); }

  // Returns a job that sees to it that what has been deleted so far is in no file once the next checkpoint has replaced
  // the last. Each call does a bounded part, and returns whether that was all. It runs on Pool::storage, beside apply()
  // only, and not after a restore().
  virtual Fn<Result<bool>()> shed() {
    return [] { return true; };
  }
  // Whether it keeps an earlier state for a backup, which shed() does not touch. Quick, and safe from any thread.
  virtual bool is_held() const { return false; }
  // Whether it has no use for this file of a checkpoint, unless for a backup. It blocks, and runs beside anything.
  virtual bool only_holds(const std::string& /*file_name*/) const { return false; }

  // What its reads have cached, in a few bytes. Quick, and safe from any thread.
  virtual Bytes heat() const { return {}; }
  // Caches the like of another replica's heat(), ahead of leading. It may block, runs beside anything, and takes any
  // bytes.
  virtual void warm(std::string_view /*heat*/) {}

  // Whether a transfer of what it keeps outside its folder would exceed this size. It blocks, and runs beside anything.
  // It may say no without looking if the disk has plenty of room.
  virtual bool keeps_more_than(std::uint64_t /*size_bytes*/) const { return false; }

  // The replica has left this node for good. Frees what lies outside the folder. After a failure it is called again.
  virtual Result<> discard() { return {}; }
};

}  // namespace th
