#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "raft/raft.h"

namespace th::raft::test {

// A set of nodes, one bit each.
using Nodes = unsigned;
inline constexpr Nodes kAllNodes = ~0U;

enum class Action : std::uint8_t {
  settle,       // The nodes `among` sync and talk for `rounds`.
  settle_slow,  // The same, but `node` does not sync.
  deliver,      // What `node` has sent to `other` arrives.
  drop,         // All that is under way to or from `node` is lost.
  sync,
  campaign,
  propose,  // On every leader.
  want,     // The catalog places the group on the nodes `among`.
  steer,    // Every leader takes a step towards that.
  crash,
  reboot,  // A crash that leaves no proof.
  copy,    // Of the disk, for roll_back.
  roll_back,
  wipe,
  die,           // For good.
  declare_lost,  // All that were wiped or have died.
  compact,
  transfer,   // To `other`, or called off if that is `node` itself.
  move,       // The node goes on from a copy of its disk.
  move_back,  // And then from the original, which still has its proof.
};

struct Step {
  Action action = Action::settle;
  int node = 0;
  int other = 0;
  Nodes among = 0;
  int rounds = 0;
};

struct Shape {
  int replicas = 3;
  int founders = 3;
  std::uint64_t append_bytes = UINT64_MAX;

  int nodes() const { return replicas + 2; }
};

// One group on real Raft cores, with a model of what src/replica and src/cluster add around them: disks, tombstones,
// generations and copies of the catalog. It checks safety after every step. A step that would harm more than a minority
// of the replicas at once does nothing.
class Model {
 public:
  explicit Model(Shape shape);

  void take(const Step& step);
  // With every fault over, some leader must commit. Only those in doubt, or without a quorum, may need declare-lost.
  void check_progress();
  // The first promise that was broken, if any.
  const std::string& failure() const { return failure_; }
  std::string describe() const;

 private:
  using Generations = std::map<Member, std::uint64_t>;

  struct Catalog {
    std::uint64_t version = 0;
    std::vector<Member> holders;
    std::vector<Member> everyone;
    std::vector<Member> lost;
  };

  struct Disk {
    std::uint64_t incarnation = 1;
    bool has_replica = false;
    bool buried = false;
    bool was_unproven = false;
    HardState state;
    Log log = Log();
    LogIndex commit;
    Generations generations;
    Catalog catalog;
  };

  struct Letter {
    Member from;
    Member to;
    std::uint64_t generation = 0;
    std::uint64_t run = 0;
    Term term;
    Body body;
    std::vector<std::shared_ptr<const Bytes>> payloads;  // For the views in `body`.
    Generations generations;
  };

  struct Node {
    Disk disk;
    std::optional<Disk> copy;
    std::optional<Disk> original;
    std::optional<Raft> core;
    Generations generations;
    std::map<Member, std::uint64_t> runs;
    std::set<int> informants;  // Whose catalogs it has seen since it started.
    std::uint64_t run = 0;
    bool dead = false;
    bool harmed = false;
  };

  Member member(int node) const;
  bool exists(Member who) const;
  const Raft* core_of(Member who) const;
  std::vector<Member> members(Nodes nodes) const;
  void fail(const char* what);

  // The operator and the faults.
  void act_on_core(const Step& step);
  void act_on_disk(const Step& step);
  bool may_harm(int victim);
  void note_healing();
  void change_catalog();

  // What the owner of a core does.
  void start_core(int node, Log log, LogIndex commit);
  void create(int node);
  void boot(int node, bool unproven);
  void doubt_disk(int node, std::uint64_t known);
  void learn(int node, Member whose, std::uint64_t generation);
  void give_roster(int node);
  void store(int node);
  void steer(int node);
  bool follows(const Raft& leader, Member who) const;
  void review(int node);

  // The network.
  void post(int node, Member to, Term term, Body body);
  void receive(int node, const Letter& letter);
  bool appears_for(int node, const Letter& letter);
  void fetch_snapshot(int from, int to);
  bool pass(int from, int to, bool probing);
  void settle(Nodes among, int rounds, int slow_disk = -1);

  // The checks.
  void check_log(int node);
  void check_fences();
  void act_on_timers(int node, int round);
  bool recovers();

  Shape shape_;
  std::vector<Node> nodes_;
  std::vector<std::vector<std::vector<Letter>>> links_;  // By sender and receiver.
  std::vector<std::pair<Entry, Term>> history_;          // What is committed, and in which term at the latest.
  std::map<Term, std::uint64_t> leaders_;                // The run that led each term.
  Membership committed_members_;
  Catalog catalog_;
  std::vector<Member> gone_;
  Nodes wanted_;
  Nodes holders_;
  Nodes dead_ = 0;
  std::uint64_t serial_ = 1;
  std::string failure_;
};

}  // namespace th::raft::test
