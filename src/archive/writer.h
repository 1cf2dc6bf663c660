#pragma once

#include "archive/audit.h"
#include "archive/base_copy.h"
#include "archive/stray_eras.h"
#include "deploy/blobs.h"

namespace th::archive {

// The reason with which a writer ends if another is at work.
inline constexpr const char* kOtherWriter = "other_writer";

// Keeps an archive current, for part of one term of the catalog's leader. Loop thread only.
//
// Each round reads all logs up to the present epoch, and stores a segment and then the head. When the logs follow no
// base, or have outgrown theirs, a new one is copied beside the rounds. It counts from the first complete round after
// the copy, whose epoch follows all of its checkpoints.
//
// The store is not trusted to keep what it took. A round builds on the earlier ones only after a step of the audit, and
// whatever has gone missing costs a new base. A writer cannot tell a head that was put back from the last one, and need
// not: either the logs still have all that followed it, or there is a gap. So every gap counts as a loss, but for the
// few seconds of a break that the operator has made.
//
// A deposed writer may still be at work. It does no harm: it writes only committed entries, under names of its own, and
// removes only what was begun before it. Any error of the store ends a writer, and the next goes on from the head.
//
// A cluster that runs on copied data folders looks like a successor. So a writer ends once it finds the head of a later
// one, and a writer that finds a recent head leaves the archive alone until that head has stood still.
class Writer {
 public:
  // What is known of the writers before this one.
  struct Forerunners {
    bool were_alone = false;   // The last was of the same term, and had the archive to itself.
    bool may_put_head = true;  // A head of theirs may yet reach the store, and count.
  };

  Writer(Context context, deploy::Blobs& blobs, Place place, Forerunners forerunners);
  Writer(const Writer&) = delete;
  ~Writer();

  // Succeeds once the archive holds a base that was begun after this call, and nothing older.
  void start_over(Done<> done);
  // Fails those that wait, and does no more.
  void end(const Error& cause);

  const Connection& connection() const { return *connection_; }
  // As the store has it. Nothing until it has been read.
  const std::optional<Head>& stored_head() const { return stored_; }
  // When the latest of its rounds began that can be restored to.
  std::optional<Instant> covered_at() const { return covered_at_; }
  // What in the cluster holds it up. May be empty.
  std::string trouble() const;
  // The archive may hold what a purge has erased.
  bool has_missed_purge() const { return has_missed_purge_; }
  bool is_undated() const { return is_undated_.value_or(false); }
  bool may_meet_late_head() const { return forerunners_.may_put_head && !has_stored_head_; }
  // A purge has its base, and only the older objects have yet to go.
  bool is_dropping() const { return !purges_before_removal_.empty(); }

 private:
  struct ComingBase {
    Span span;  // Without its points.
    std::unique_ptr<BaseCopy> copy;
    std::optional<Epoch> stored_at;
    std::vector<Done<>> purges;
  };

  void resume(Label label, Head head, const std::vector<std::string>& bases, const std::vector<std::string>& eras);
  void make_up_for_purge(const std::vector<std::string>& bases);
  void begin_round();
  void await_silence(Duration silence, Task then);
  void audit(Epoch epoch, Task then);
  void take(Epoch epoch, Reading reading);
  void break_off(std::string_view why, bool is_planned);
  void note_loss(std::string what);
  bool date(Segment& segment);
  void keep_idle_point();
  void extend(Point point);
  void store_artifacts(Task then);
  void store_round(Segment segment, std::optional<std::string> name, Duration pause);
  void begin_base_if_due();
  void drop_older(Task then);
  void sweep(Task then);
  void drop_stray_eras(Task then);

  Context context_;
  deploy::Blobs& blobs_;
  const std::shared_ptr<Connection> connection_;
  const std::shared_ptr<Audit> audit_;
  const Term term_;
  const Forerunners forerunners_;

  Epoch id_;
  Epoch head_name_;  // See write_head().
  Label label_;
  Epoch first_era_;  // For a base that follows no other.
  Head head_;
  std::optional<Head> stored_;
  // By GroupId. A cluster that is put back in time has a new writer, so its first page of each log shows it.
  std::vector<std::uint64_t> unchecked_sums_;
  bool has_stored_head_ = false;  // No late head of a predecessor counts any more.
  StrayEras stray_eras_;
  bool found_old_head_ = false;
  bool may_have_rival_ = false;     // The head that it found is recent, and is not known to be of this cluster's logs.
  std::optional<bool> is_undated_;  // The latest point. Unknown while that is a predecessor's.
  Epoch stored_point_;              // The latest that this writer has put into a segment.
  std::optional<std::pair<std::string, Segment>> idle_segment_;  // For the next store_round(), with its name.
  Instant round_began_;
  Instant sweep_at_;
  std::optional<Instant> covered_at_;
  std::string trouble_;

  std::set<Digest> stored_artifacts_;
  std::set<Digest> wanted_artifacts_;

  std::optional<ComingBase> coming_;
  bool coming_follows_logs_ = false;  // No gap has come since it began.

  bool has_missed_purge_ = false;
  // A purge passes through these in turn, and through ComingBase::purges after the second.
  std::vector<Done<>> asked_purges_;
  std::vector<Done<>> purges_before_round_;
  std::vector<Done<>> purges_before_removal_;
};

}  // namespace th::archive
