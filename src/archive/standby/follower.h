#pragma once

#include "archive/standby/cut.h"
#include "archive/standby/fill.h"
#include "deploy/deployer.h"

namespace th::archive {

// Does a standby's work on the catalog's leader: it fills the groups, takes one cut after another, and ends the standby
// at its promotion. It goes on from what the catalog and the groups have, so after any error it ends, and a new one
// takes its place. Loop thread only.
class Follower {
 public:
  // `on_cut` gets each time that the standby reaches.
  Follower(Context context, Deployer& deployer, Result<Place> place, Fn<void(std::int64_t time_us)> on_cut);
  ~Follower() { connection_->end({}); }

  // Takes no more of the archive, and makes the cluster a primary. It must not be changing the standby.
  void promote();

  const Connection& connection() const { return *connection_; }
  std::string trouble() const { return sender_.trouble(); }
  // Whether the catalog or some groups have a part of a cut.
  bool is_changing() const { return is_changing_; }
  // When it last got further, or saw that the primary had written the archive.
  Instant heard_at() const { return heard_at_; }
  // When it began the last reading after which it had all that the archive has.
  std::optional<Instant> current_at() const { return current_at_; }
  // Whether the operator has changed the standby since it began.
  bool is_outdated() const { return stored().turn > turn_; }
  bool has_all() const { return has_all_; }

 private:
  const Standby& stored() const { return *context_.cluster.catalog()->standby; }
  void probe(Task then);
  void resume();
  void choose_base();
  void fill(const Span& span);
  void read();
  void compile(std::shared_ptr<const Catalog> primary, Task then);
  void apply(const std::shared_ptr<Cut>& cut, std::size_t round, Instant read_at);
  void end_cut(const Cut& cut, Instant read_at);
  void advance(Standby::Stage stage, Task then);
  void open_groups();

  Context context_;
  Deployer& deployer_;
  std::shared_ptr<Connection> connection_;
  StepSender sender_;
  Fn<void(std::int64_t)> on_cut_;
  const Term term_;
  std::uint64_t turn_;
  Position position_;
  std::shared_ptr<const Catalog> stored_primary_;
  std::unique_ptr<Fill> fill_;
  Instant stored_at_;
  Instant heard_at_;
  Epoch written_;
  std::optional<Instant> current_at_;
  bool is_changing_ = false;
  bool is_ending_ = false;
  bool has_all_ = false;
};

}  // namespace th::archive
