#pragma once

#include "archive/adoption.h"
#include "archive/log_reading.h"
#include "archive/place.h"
#include "archive/standby/primary_calls.h"
#include "archive/stop_marks.h"
#include "cluster/status/diagnosis.h"
#include "deploy/blobs.h"

namespace th::archive {

class Handover;
class Writer;

// A node's part in the archive. While the catalog names one and this node leads the catalog, it keeps a Writer at work.
// Nothing else on the node ever waits for it. Loop thread only.
class Archiver {
 public:
  Archiver(Context context, deploy::Blobs& blobs, StoreOpener open_store);
  ~Archiver();

  // Labels a new place as this cluster's archive. Fails if a node that answers does not find the label there.
  void prepare(const std::string& place, Done<> done);
  // On any node. Succeeds once the archive, if there is one, holds nothing from before this call.
  void start_over(Done<> done);
  // On any node. Once the archive is stopped, it tries to say so there, for a standby would take the silence for death.
  void stop(ChangeOrigin origin, Done<Unheard> done);
  Result<Place> open(const std::string& place);
  // Nothing unless this node keeps the archive.
  std::optional<ArchiveReport> report() const;
  std::optional<Look> last_look() const;

 private:
  void tick();
  void begin_writer();
  void watch_writer();
  void note_round(const Head& head);
  void hold_logs();
  void check_successors();
  void give_up(const Error& cause);
  void export_lag() const;
  void end_writer(const Error& cause);

  Context context_;
  deploy::Blobs& blobs_;
  const StoreOpener open_store_;
  Adoption adoption_;
  std::map<std::string, std::shared_ptr<Place::Calls>> calls_;  // By place.
  StopMarks stop_marks_;
  Timer timer_;

  std::string place_;  // Empty unless this node keeps the archive.
  Term term_;
  std::unique_ptr<Writer> writer_;
  std::unique_ptr<Handover> handover_;
  Instant retry_at_;
  Instant check_at_;
  // The one that follows the last stored head.
  struct Round {
    Epoch after;
    std::vector<LogCursor> cursors;
    Instant began;
    std::uint64_t moved_before_bytes = 0;
    Instant hold_at;
    bool has_failed = false;
  } round_;
  unsigned ousted_ = 0;           // Writers in a row that have ended for another.
  bool head_may_be_late_ = true;  // That of a writer which has ended.
  ArchiveReport report_;
  Instant covered_at_;  // At the latest. All that was acknowledged before can be restored.
};

// A purge cuts the logs, so one that is bound to fail at the archive must not begin.
Result<> check_purgeable(const std::optional<ArchiveReport>& report);

// For `status`.
std::vector<Problem> diagnose(const Catalog& catalog, const std::optional<ArchiveReport>& report);

}  // namespace th::archive
