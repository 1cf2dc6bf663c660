#include "archive/log_reading.h"

#include "base/limits.h"
#include "cluster/routing/ask_all.h"

namespace th::archive {
namespace {

constexpr Duration kFencePatience = 1s;
constexpr Duration kAskTimeout = 3s;  // The fence, and two chunks on a busy link.

struct ReadLogs {
  static constexpr MessageKind kKind{900, Lane::bulk};
  using Reply = Reading;
  std::vector<LogCursor> cursors;
  Epoch through;
};

// For any replica. Its pages may end early.
struct ReadOwnLogs {
  static constexpr MessageKind kKind{903, Lane::bulk};
  using Reply = std::vector<Result<LogPage>>;
  std::vector<LogCursor> cursors;
  Epoch through;
};

// A message has room for this much beside the largest entry.
std::uint64_t most_read_bytes(const Limits& limits) { return 2 * limits.transfer_chunk_bytes; }

// A leader that has just got its group as a copy lacks the earlier entries, which the other replicas may still have.
void bridge_gaps(Context context, const std::vector<LogCursor>& cursors, Epoch through, Reading reading,
                 Fn<void(Reading)> done) {
  ReadOwnLogs request{.through = through};
  std::vector<std::size_t> places;
  std::set<NodeId> holders;
  for (std::size_t at = 0; at < cursors.size(); ++at) {
    if (reading.pages[at] || reading.pages[at].error().code != Code::expired) continue;
    places.push_back(at);
    request.cursors.push_back(cursors[at]);
    for (const NodeId node : context.cluster.catalog()->holders(cursors[at].group)) holders.insert(node);
  }
  auto take = [places, reading = std::move(reading),
               done = std::move(done)](cluster::Replies<ReadOwnLogs> replies) mutable {
    for (auto& [node, pages] : replies) {
      for (std::size_t at = 0; pages && at < std::min(pages->size(), places.size()); ++at) {
        Result<LogPage>& page = (*pages)[at];
        Result<LogPage>& best = reading.pages[places[at]];
        const bool helps = page && (page->through > page->after || !page->complete);
        if (!helps || (best && best->through >= page->through)) continue;
        page->complete = false;
        best = std::move(page);
      }
    }
    done(std::move(reading));
  };
  cluster::ask_all(context.bus, {holders.begin(), holders.end()}, request, kAskTimeout, std::move(take));
}

class Gathering {
 public:
  Gathering(Router& router, std::vector<LogCursor> cursors, std::size_t hosts, Fn<void(Reading)> done)
      : router_(router), cursors_(std::move(cursors)), open_(hosts), done_(std::move(done)) {
    reading_.pages.resize(cursors_.size());
  }

  // `places` are those of the host's cursors among all.
  void take(const std::vector<std::size_t>& places, Result<Reading> reply) {
    if (reply && (reply->pages.size() != places.size() || reply->clocks.empty()))
      reply = fail(Code::unavailable, "bad_reply", "pages are missing");
    if (reply) reading_.clocks.push_back(reply->clocks.front());
    for (std::size_t at = 0; at < places.size(); ++at) {
      Result<LogPage>& page = reading_.pages[places[at]];
      page = reply ? std::move(reply->pages[at]) : std::unexpected(reply.error());
      if (!page) router_.doubt(cursors_[places[at]].group);
    }
    if (--open_ == 0) done_(std::move(reading_));
  }

 private:
  Router& router_;
  const std::vector<LogCursor> cursors_;
  std::size_t open_;
  Fn<void(Reading)> done_;
  Reading reading_;
};

void read_fenced(Context context, const ReadLogs& request, std::vector<Fenced> fences, Done<Reading> done) {
  auto reply = [context, cursors = request.cursors, fences = std::move(fences),
                done = std::move(done)](std::vector<Result<LogPage>> pages) mutable {
    for (std::size_t at = 0; at < pages.size(); ++at) {
      if (!fences[at].passed)
        pages[at] = fail(Code::unavailable, "no_leader", "no leader answered for group {}", cursors[at].group);
    }
    const EpochClock& clock = context.bus.epochs();
    done(Reading{std::move(pages), {{clock.now(), clock.time_us()}}});
  };
  context.replicas.read_logs(request.cursors, request.through, most_read_bytes(context.env.limits), std::move(reply));
}

}  // namespace

// Epochs that differ by more than the reading took have a jump between them, in which no time passed.
Point Reading::point_at(Epoch epoch) const {
  std::vector<std::int64_t> times_us;
  for (const Point& clock : clocks) {
    const auto later_us = static_cast<std::int64_t>(epoch.value - clock.epoch.value);
    times_us.push_back(clock.time_us + std::clamp(later_us, -took_us, took_us));
  }
  std::ranges::sort(times_us);
  return {epoch, times_us.at((times_us.size() - 1) / 2)};
}

void serve_logs(Context context) {
  context.bus.serve<ReadOwnLogs>([context](NodeId /*from*/, const ReadOwnLogs& request, Done<ReadOwnLogs::Reply> done) {
    context.replicas.read_logs(request.cursors, request.through, most_read_bytes(context.env.limits), std::move(done));
  });
  detour::serve<ReadLogs>(context.bus, [context](NodeId /*hop*/, ReadLogs request, Done<Reading> done) {
    context.bus.epochs().witness(request.through.next());
    std::vector<GroupId> groups;
    for (const LogCursor& cursor : request.cursors) groups.push_back(cursor.group);
    context.replicas.fence(
        std::move(groups), kFencePatience,
        [context, request = std::move(request), done = std::move(done)](std::vector<Fenced> fences) mutable {
          read_fenced(context, request, std::move(fences), std::move(done));
        });
  });
}

void read_logs(Context context, const std::vector<LogCursor>& cursors, Epoch through, Fn<void(Reading)> done) {
  Router& router = context.cluster.router();
  std::map<Way, std::vector<std::size_t>> by_host;
  for (std::size_t at = 0; at < cursors.size(); ++at) {
    const GroupId group = cursors[at].group;
    by_host[context.replicas.leads(group) ? Way{context.env.self} : router.way(group)].push_back(at);
  }
  auto conclude = [context, cursors, through, began = context.env.loop.now(),
                   done = std::move(done)](Reading reading) mutable {
    reading.took_us = (context.env.loop.now() - began).count();
    bridge_gaps(context, cursors, through, std::move(reading), std::move(done));
  };
  const auto gathering = std::make_shared<Gathering>(router, cursors, by_host.size(), std::move(conclude));
  for (const auto& [way, places] : by_host) {
    ReadLogs request{.through = through};
    for (const std::size_t at : places) request.cursors.push_back(cursors[at]);
    detour::ask(context.bus, way, request, kAskTimeout, [&router, gathering, way, places](Result<Reading> reply) {
      if (reply) router.note_answer(way);
      gathering->take(places, std::move(reply));
    });
  }
}

void find_present(Context context, Done<Point> done) {
  std::vector<LogCursor> cursors;
  for (GroupId group; group.value < context.cluster.catalog()->placement.size(); group = group.next())
    cursors.emplace_back(group).is_of_backup.set(context.env.level, true);
  read_logs(context, cursors, Epoch(), [context, done = std::move(done)](const Reading& reading) mutable {
    const auto missed = std::ranges::find_if_not(reading.pages, &Result<LogPage>::has_value);
    if (missed != reading.pages.end()) return done(std::unexpected(missed->error()));
    done(reading.point_at(context.bus.epochs().now()));
  });
}

}  // namespace th::archive
