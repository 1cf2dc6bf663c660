#include "archive/standby/sounding.h"

#include "archive/standby/stretch.h"

namespace th::archive {
namespace {

constexpr Duration kLongestVisit = 8s;
// A failover waits this long in all, for the call and for the answer to the inquiry.
constexpr Duration kSilence = 2s;
constexpr Duration kCallPause = 200ms;
constexpr Duration kLongestLook = 16s;  // Of a primary that runs. The command bears with 35 s for all of this.

// Gives the epoch of the head. Nothing if the store hangs: the link may merely be full, and the follower looks again.
void visit(Env& env, const Place& place, Successor own, bool inquires, Done<std::optional<Epoch>> done) {
  const auto work = [own, inquires](ObjectStore& store) -> Result<std::optional<Epoch>> {
    const Head head = TH_TRY(read_followed_head(store, own.label));
    TH_TRY(check_successor(store, own, head));
    if (inquires) TH_TRY(write(store, kInquiryName, Inquiry{own.label, head.written}));
    return head.written;
  };
  auto judge = [done = std::move(done)](const Result<std::optional<Epoch>>& seen) mutable {
    if (seen || seen.error().reason == kOtherSuccessor || seen.error().reason == kArchiveStopped) return done(seen);
    if (seen.error().detail == Place::kHangs) return done(std::optional<Epoch>());
    done(fail(
        Code::conflict, "archive_unreached",
        "the primary cannot be told through its archive: {}; make sure that it is stopped, and give --without-archive",
        seen.error().detail));
  };
  place.run(env, work, unless_hung<std::optional<Epoch>>(env.loop, kLongestVisit, std::move(judge)));
}

class Sounding : public std::enable_shared_from_this<Sounding> {
 public:
  Sounding(Env& env, HeaderFetcher fetch, Place place, Catalog primary, Successor own, Done<> done)
      : env_(env),
        fetch_(std::move(fetch)),
        place_(std::move(place)),
        primary_(std::move(primary)),
        own_(own),
        done_(std::move(done)) {}

  void begin() {
    visit(env_, place_, own_, /*inquires=*/true, [self = shared_from_this()](const Result<std::optional<Epoch>>& head) {
      if (!head) return self->done_(std::unexpected(head.error()));
      self->head_ = *head;
      self->began_ = self->heard_at_ = self->env_.loop.now();
      self->call();
    });
  }

 private:
  void call() {
    call_primary(
        env_, fetch_, primary_, own_.label, kSilence,
        [self = shared_from_this(), called_at = env_.loop.now()](LifeSign sign) { self->judge(sign, called_at); });
  }

  void judge(LifeSign sign, Instant called_at) {
    const Instant now = env_.loop.now();
    if (sign.look_age && *sign.look_age <= called_at - began_) return done_({});
    if (sign.runs) heard_at_ = called_at;
    if (!sign.runs && now - heard_at_ >= kSilence) return check_archive(env_, place_, own_, std::move(done_));
    if (sign.runs && called_at - began_ >= kLongestLook) {
      return done_(
          fail(Code::conflict, "primary_unreached",
               "the primary still runs, but its archive is stopped, paused or out of its reach, so it cannot "
               "hand over. Nothing has been stopped. Mend what its `tallyhost status` shows, or stop it and do "
               "without its last writes, and then promote again"));
    }
    if (!sign.runs || now - began_ < kSilence) return call_again();
    // The archive may have learnt meanwhile that it is stopped, or its keeper may be the one node that gives no answer.
    visit(env_, place_, own_, /*inquires=*/false,
          [self = shared_from_this()](const Result<std::optional<Epoch>>& head) {
            if (!head) return self->done_(std::unexpected(head.error()));
            if (*head && self->head_ && *head != self->head_) return self->done_({});
            if (*head) self->head_ = *head;
            self->call_again();
          });
  }

  void call_again() {
    env_.loop.start_timer(kCallPause, [self = shared_from_this()] { self->call(); });
  }

  Env& env_;
  const HeaderFetcher fetch_;
  const Place place_;
  const Catalog primary_;
  const Successor own_;
  Done<> done_;
  std::optional<Epoch> head_;
  Instant began_;
  Instant heard_at_;
};

}  // namespace

void sound_primary(Env& env, const HeaderFetcher& fetch, Place place, Catalog primary, Successor own, Done<> done) {
  std::make_shared<Sounding>(env, fetch, std::move(place), std::move(primary), own, std::move(done))->begin();
}

void check_archive(Env& env, const Place& place, Successor own, Done<> done) {
  visit(env, place, own, /*inquires=*/false,
        [done = std::move(done)](const Result<std::optional<Epoch>>& head) mutable {
          head ? done({}) : done(std::unexpected(head.error()));
        });
}

}  // namespace th::archive
