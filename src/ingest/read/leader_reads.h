#pragma once

#include <map>
#include <memory>

#include "base/limits.h"
#include "cluster/cluster.h"
#include "ingest/read/read_line.h"
#include "partition/partition.h"

namespace th {

// Has a partition's leader read its rows behind a fence, so that it sees every write that was acknowledged before.
// Loop thread only.
//
// Reads wait in line twice. A node sends no more reads of a partition than a leader has places, so that their wait does
// not pass for the leader's silence. The leader lines up those of several nodes, for a moment only.
//
// A Request has `partition()` and `is_large()`. Its Reply has `leader`, and `served()`, which is false if it only says
// whom to ask.
template <class Request>
class LeaderReads {
 public:
  using Reply = Request::Reply;
  // Runs on Pool::storage.
  using Read = std::function<Result<Reply>(const PartitionVersion& version, const Request& request, LeaderHint leader)>;

  // A leader that is silent for `patience` is asked anew, with twice the patience: its answer may be large.
  LeaderReads(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster, Duration patience, Read read)
      : env_(env), replicas_(replicas), cluster_(cluster), patience_(patience), read_(std::move(read)) {
    detour::serve<Request>(bus, [this](NodeId /*from*/, Request request, Done<Reply> done) {
      serve(std::move(request), std::move(done));
    });
  }

  void ask(Request request, Instant deadline, Done<Reply> done, ReadLine::GivenUp given_up = {}) {
    const std::pair kind(request.partition(), request.is_large());
    const auto [asking, is_first] =
        asking_.try_emplace(kind, env_.loop, kind.second ? kPlacesForLargeReads : kPlacesForSmallReads);
    // Each has a connection, and those for partitions that are down must leave some for all other requests.
    if (!is_first && open_ > env_.limits.http_connections / 8 && env_.loop.now() - asking->second.moved > patience_)
      return done(no_leader(request));
    ++open_;
    done = [this, done = std::move(done)](Result<Reply> reply) mutable {
      --open_;
      done(std::move(reply));
    };
    // The last quarter is for the read itself. Otherwise a long line would start each one too late.
    const Duration longest_wait = std::max(deadline - env_.loop.now(), Duration{}) * 3 / 4;
    auto go_on = [this, asking, deadline, too_late = env_.loop.now() + longest_wait, served = asking->second.served,
                  request = std::move(request), done = std::move(done)](bool has_place) mutable {
      if (!has_place) {
        const bool stood_still = env_.loop.now() >= too_late && asking->second.served == served;
        return done(stood_still ? no_leader(request) : too_many(request));
      }
      send(std::move(request), deadline, {patience_},
           [this, asking, done = std::move(done)](Result<Reply> reply) mutable {
             if (reply || reply.error().reason != "no_leader") {
               ++asking->second.served;
               asking->second.moved = env_.loop.now();
             }
             asking->second.line.leave();
             if (asking->second.line.is_idle()) asking_.erase(asking);
             done(std::move(reply));
           });
    };
    asking->second.line.enter(longest_wait, std::move(go_on), std::move(given_up));
  }

 private:
  static constexpr unsigned kPlacesForSmallReads = 16;
  // The loop copies each reply, and many large ones together would keep it from its heartbeats.
  static constexpr unsigned kPlacesForLargeReads = 2;
  static constexpr Duration kRetryGap = 25ms;

  struct Asking {
    Asking(Loop& loop, unsigned places) : line(loop, places), moved(loop.now()) {}
    ReadLine line;
    std::uint64_t served = 0;  // Reads that a leader has answered or refused.
    Instant moved;             // When it last did.
  };

  struct Attempt {
    Duration patience;
    std::optional<Error> refusal;  // The leader's, if that is the last that was heard.
  };

  static std::optional<Error> refusal_in(const Result<Reply>& reply) {
    if (reply || (reply.error().reason != "overloaded" && reply.error().reason != "table_copying")) return std::nullopt;
    return reply.error();
  }

  static auto no_leader(const Request& request) {
    return fail(Code::unavailable, "no_leader", "no leader of partition {} answered in time", request.partition());
  }

  static auto too_many(const Request& request) {
    return fail(Code::unavailable, "overloaded", "too many reads wait for partition {}", request.partition());
  }

  void send(Request request, Instant deadline, Attempt attempt, Done<Reply> done) {
    const GroupId group = group_of(request.partition());
    const Instant asked = env_.loop.now();
    if (asked >= deadline) return done(attempt.refusal ? std::unexpected(*attempt.refusal) : no_leader(request));
    cluster_.router().ask_leader(
        group, request, std::min(deadline - asked, attempt.patience),
        Done<Reply>([=, this, done = std::move(done)](Result<Reply> reply) mutable {
          if (reply ? reply->served() : !reply.error().retryable()) return done(std::move(reply));
          // Only the leader can lack memory for the read, and the client is to hear that and pause.
          if (!reply && reply.error().reason == "no_memory") return done(std::move(reply));
          if (reply) cluster_.router().learn(group, reply->leader);
          cluster_.router().doubt(group);
          if (env_.loop.now() - asked >= attempt.patience) attempt.patience *= 2;
          if (env_.loop.now() < deadline) attempt.refusal = refusal_in(reply);
          env_.loop.start_timer(kRetryGap, [=, this, request = std::move(request), done = std::move(done)]() mutable {
            send(std::move(request), deadline, attempt, std::move(done));
          });
        }));
  }

  void serve(Request request, Done<Reply> done) {
    ReadLine& line = request.is_large() ? serving_large_ : serving_small_;
    auto go_on = [this, &line, request = std::move(request), done = std::move(done)](bool has_place) mutable {
      if (!has_place) return done(too_many(request));
      read_behind_fence(std::move(request), [&line, done = std::move(done)](Result<Reply> reply) mutable {
        line.leave();
        done(std::move(reply));
      });
    };
    line.enter(patience_ / 4, std::move(go_on));
  }

  void read_behind_fence(Request request, Done<Reply> answer) {
    const GroupId group = group_of(request.partition());
    replicas_.fence(
        {group}, env_.limits.fence_patience,
        [this, group, request = std::move(request), answer = std::move(answer)](std::vector<Fenced> fenced) mutable {
          const LeaderHint hint = fenced.front().hint;
          const auto partition = std::static_pointer_cast<Partition>(replicas_.machine(group));
          const auto version = partition ? partition->version() : nullptr;
          // A replica that is being repaired may have gone back since the fence.
          if (!fenced.front().passed || !version || version->index() < fenced.front().index)
            return answer(Reply{.leader = hint});
          offload(
              env_, Pool::storage,
              [read = read_, version, hint, request = std::move(request)]() -> Result<Reply> {
                Result<Reply> reply = read(*version, request, hint);
                // A replica that finds damage hands over its group, and the next leader is asked.
                if (!reply && reply.error().code == Code::corrupt) return Reply{.leader = hint};
                return reply;
              },
              std::move(answer));
        });
  }

  Env& env_;
  Replicas& replicas_;
  Cluster& cluster_;
  Duration patience_;
  Read read_;
  std::uint64_t open_ = 0;                                 // In all lines of `asking_`.
  std::map<std::pair<PartitionId, bool>, Asking> asking_;  // Also by whether the reads are large. None is idle.
  ReadLine serving_small_{env_.loop, kPlacesForSmallReads};
  ReadLine serving_large_{env_.loop, kPlacesForLargeReads};
};

}  // namespace th
