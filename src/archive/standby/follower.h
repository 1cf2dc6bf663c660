#pragma once

#include "archive/standby/fill.h"
#include "archive/standby/primary_calls.h"
#include "archive/standby/promotion.h"
#include "deploy/deployer.h"

namespace th::archive {

// Does a standby's work on the catalog's leader: it fills the groups, takes one cut after another, and ends the standby
// at its promotion. It goes on from what the catalog and the groups have, so after an error it ends, and a new one
// takes its place. Only a reading whose link has broken is repeated. Loop thread only.
class Follower {
 public:
  // `on_cut` gets each time that the standby reaches.
  Follower(Context context, Deployer& deployer, Result<Place> place, HeaderFetcher fetch,
           Fn<void(std::int64_t time_us)> on_cut);
  ~Follower() { connection_->end({}); }

  // Takes no more of the archive, and makes the cluster a primary. It must be whole, and not be changing the standby.
  void promote();

  const Connection& connection() const { return *connection_; }
  // Of a reading that it repeats. Each is given once.
  std::optional<Error> take_failure() { return std::exchange(failure_, std::nullopt); }
  std::string trouble() const { return sender_.trouble().empty() ? awaited_ : sender_.trouble(); }
  // Whether the catalog or some groups have a part of a cut.
  bool is_changing() const { return is_changing_; }
  // Whether it has had all that the archive has.
  bool has_caught_up() const { return has_caught_up_; }
  // Whether the operator has changed the standby since it began.
  bool is_outdated() const { return stored().turn > turn_; }

 private:
  const Standby& stored() const { return *context_.cluster.catalog()->standby; }
  void probe(Task then);
  void resume();
  void choose_base();
  void fill(const Span& span);
  void read();
  void read_again(const Error& cause);
  void pass_fence();
  void compile(std::shared_ptr<const Catalog> primary, Task then);
  std::int64_t time_of(const Stretch& stretch, std::int64_t read_us);
  void take_cut();
  void take_steps(Cut cut);
  void send(const std::shared_ptr<Steps>& steps, std::size_t round, Task then);
  void end_cut(const Cut& cut);
  void go_on();
  void ask_to_stop();
  void listen();
  void read_after(Duration pause);
  void advance(Standby::Stage stage, Task then);
  void open_groups();

  Context context_;
  Deployer& deployer_;
  std::shared_ptr<Connection> connection_;
  StepSender sender_;
  HeaderFetcher fetch_;
  Fn<void(std::int64_t)> on_cut_;
  const Term term_;
  std::uint64_t turn_;
  Position position_;
  std::shared_ptr<const Catalog> stored_primary_;
  std::unique_ptr<Fill> fill_;
  Instant stored_at_;
  std::shared_ptr<Backlog> backlog_;
  Stretch stretch_;            // The last that was read.
  Epoch dated_;                // The last point that was given a time.
  std::int64_t dated_us_ = 0;  // When the reading began that found it.
  std::optional<Error> failure_;
  std::size_t reads_at_once_ = ObjectStore::kReadsAtOnce;
  Promotion promotion_;
  std::string awaited_;  // By the promotion.
  bool is_listening_ = false;
  bool has_caught_up_ = false;
  bool is_changing_ = false;
  bool is_ending_ = false;
  bool has_all_ = false;
};

}  // namespace th::archive
