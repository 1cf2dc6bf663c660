#pragma once

#include "archive/standby/follower.h"
#include "cluster/status/diagnosis.h"

namespace th::archive {

// A node's part in a standby. While this node leads the catalog of one, it keeps a Follower at work, and has the
// files purged after the primary's, also once it has been promoted. Loop thread only.
class StandbyKeeper {
 public:
  using Opener = Fn<Result<Place>(const std::string& place)>;

  // `purge` takes what was deleted off every disk, and out of a primary's archive.
  StandbyKeeper(Context context, Deployer& deployer, Opener open, HeaderFetcher fetch, Fn<void(Done<Unheard>)> purge);

  // Both run on any node, and succeed once the catalog has the change.
  void begin(const std::string& place, ChangeOrigin origin, Done<Unheard> done);
  void promote(bool awaits_primary, ChangeOrigin origin, Done<Unheard> done);

  // Nothing unless this node follows the archive.
  std::optional<ArchiveReport> report() const;

 private:
  void tick();
  void watch_follower();
  void spread_time(std::int64_t time_us);
  void purge_if_due();
  bool gives_up_on_archive() const;

  Context context_;
  Deployer& deployer_;
  Opener open_;
  HeaderFetcher fetch_;
  Fn<void(Done<Unheard>)> purge_;
  Timer timer_;

  std::optional<Term> term_;  // In which this node leads a standby's catalog.
  std::unique_ptr<Follower> follower_;
  Instant retry_at_;
  std::string trouble_;
  // Of a promotion without the archive, since its last new cut: the latest failure, and the time that failures have
  // taken.
  std::optional<Instant> failed_at_;
  Duration held_for_{};
  Instant unasked_at_;  // No such promotion had been asked for then.
  bool is_purging_ = false;
  Instant purge_at_;
  std::string purge_trouble_;
};

// For `status`.
std::vector<Problem> diagnose_standby(const Catalog& catalog, const std::optional<ArchiveReport>& report);

}  // namespace th::archive
