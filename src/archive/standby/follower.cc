#include "archive/standby/follower.h"

#include "archive/image.h"
#include "base/check.h"
#include "base/log.h"
#include "catalog/standby.h"
#include "results/restore.h"

namespace th::archive {
namespace {

using Stage = Standby::Stage;

constexpr Duration kPollGap = 250ms;
// A successor reads this much of the archive again. Each note is a version of the catalog, which every node stores.
constexpr Duration kLongestUnnoted = 15s;
constexpr Duration kFenceTimeout = 2s;
constexpr Duration kRetryPause = 1s;
constexpr Duration kCallTimeout = 5s;  // Two such calls fit into the silence of a dead primary.

Bytes last_step_of(GroupId group, const std::vector<PutTable>& tables) {
  Bytes last;
  StepSink keep = [&](Bytes body) {
    last = std::move(body);
    return Result<>();
  };
  TH_CHECK(kind_of(group) == GroupKind::partition ? cut_ending(tables, keep) : results::cut_ending(keep));
  return last;
}

}  // namespace

Follower::Follower(Context context, Deployer& deployer, Result<Place> place, HeaderFetcher fetch,
                   Fn<void(std::int64_t)> on_cut)
    : context_(context),
      deployer_(deployer),
      connection_(std::make_shared<Connection>(context.env, place ? *std::move(place) : Place(place.error()))),
      sender_(context, connection_),
      fetch_(std::move(fetch)),
      on_cut_(std::move(on_cut)),
      term_(context.replicas.hint(kCatalogGroup).term),
      turn_(stored().turn),
      position_{.fill = stored().fill, .cursor = stored().cursor},
      stored_at_(context.env.loop.now()),
      has_all_(stored().has_all) {
  if (stored().stage >= Stage::catching_up) {
    Result<Catalog> primary = primary_catalog(stored());
    if (!primary) connection_->end(primary.error());
    stored_primary_ = position_.primary = std::make_shared<const Catalog>(std::move(primary).value_or(Catalog()));
  }
  is_ending_ = stored().stage == Stage::ending;
  is_ending_ ? open_groups() : probe([this] { resume(); });
}

// A step that applies at no count.
void Follower::probe(Task then) {
  sender_.send(for_all_groups(*context_.cluster.catalog(), [](GroupId group) { return leap(group, 1, 0, 1); }),
               [this, then = std::move(then)](StepSender::Counts counts) mutable {
                 if (is_ending_) return;
                 is_changing_ = false;
                 position_.counts = std::move(counts);
                 then();
               });
}

void Follower::resume() {
  const bool is_filled = std::ranges::all_of(position_.counts, [this](const auto& one) {
    return step_count::fill_of(one.second) == position_.fill && !step_count::is_filling(one.second);
  });
  backlog_ = std::make_shared<Backlog>(context_.env);
  stretch_ = {.next = position_.cursor};
  stored().stage >= Stage::catching_up&& is_filled ? read() : choose_base();
}

// A fill that was cut short goes on, unless the archive has lost its base.
void Follower::choose_base() {
  connection_->run([label = stored().label](ObjectStore& store) { return read_followed_head(store, label); },
                   [this](const Head& head) {
                     const auto begun = std::ranges::find(head.spans, position_.cursor.base, &Span::base);
                     if (stored().stage == Stage::filling && begun != head.spans.end() && !begun->has_lost)
                       return fill(*begun);
                     if (const std::optional<Span> span = later_span(head, Epoch())) return fill(*span);
                     connection_->end({Code::unavailable, "no_base", "the archive has no whole base"});
                   });
}

void Follower::fill(const Span& span) {
  if (is_ending_) return;
  has_caught_up_ = false;
  const bool goes_on = stored().stage == Stage::filling && span.base == position_.cursor.base;
  for (const auto& [group, count] : position_.counts)
    position_.fill = std::max(position_.fill, step_count::fill_of(count));
  if (!goes_on) ++position_.fill;
  using Found = std::tuple<Base, Catalog, Epoch>;
  const auto read_base = [span, label = stored().label, level = context_.env.level.load(),
                          groups = position_.counts.size() + 1](ObjectStore& store) -> Result<Found> {
    const Head head = TH_TRY(read_followed_head(store, label));
    Base base = TH_TRY(archive::read<Base>(store, name_in(kBases, span.base)));
    if (base.groups.size() != groups) return fail(Code::corrupt, "bad_base", "its base has other groups");
    Catalog primary = TH_TRY(read_catalog(store, name_in(kBlocks, span.era), base.groups));
    TH_TRY(check_level_of(primary, level));
    return Found(std::move(base), std::move(primary), writer_of(head, span.first_segment));
  };
  connection_->run(read_base, [this, span](Found found) {
    if (is_ending_) return;
    auto& [base, primary, writer] = found;
    log::info("the standby is being filled from base {}", span.base);
    position_.cursor = {.base = span.base,
                        .opens_at = span.from_segment,
                        .segment = span.first_segment,
                        .writer = writer,
                        .catalog_index = base.groups[kCatalogGroup.value].index,
                        .newest_term = position_.cursor.newest_term};
    position_.primary = std::make_shared<const Catalog>(std::move(primary));
    auto filled = [this](Term newest) {
      position_.cursor.newest_term = std::max(position_.cursor.newest_term, newest);
      advance(Stage::catching_up, [this] { probe([this] { resume(); }); });
    };
    advance(Stage::filling, [this, era = span.era, base = std::move(base), filled]() mutable {
      fill_ = std::make_unique<Fill>(connection_, sender_, context_.env.level, position_.fill, era, std::move(base),
                                     position_.counts, filled);
    });
  });
}

// The fence shows that no successor had begun when the head was read. So a successor finds at least as much, and no
// step of this leader can take a group beyond the cut at which that promotes the standby.
void Follower::read() {
  if (is_ending_) return;
  const auto work = [label = stored().label, whole = position_.cursor, next = stretch_.next, backlog = backlog_,
                     level = context_.env.level.load(), wants_marks = stored().awaits_primary,
                     at_once = reads_at_once_](ObjectStore& store) {
    return Result<Result<Stretch>>(std::in_place,
                                   read_stretch(store, label, whole, next, *backlog, level, wants_marks, at_once));
  };
  Loop& loop = context_.env.loop;
  connection_->run(work, [this, &loop, began = loop.now(), began_us = loop.wall_us(),
                          is_asked = is_being_promoted(stored())](Result<Stretch> found) {
    if (!found) return read_again(found.error());
    if (found->end) reads_at_once_ = ObjectStore::kReadsAtOnce;
    stretch_ = *std::move(found);
    if (!stretch_.new_base) promotion_.note_head(stretch_, began, loop.now(), is_asked);
    if (stretch_.end) stretch_.end->cursor.time_us = time_of(stretch_, began_us);
    pass_fence();
  });
}

// The backlog may have taken longer to read than the link stays up. So may many segments that share it. A store that
// has never given a byte is opened anew.
void Follower::read_again(const Error& cause) {
  if (!is_of_link(cause) || connection_->moved_bytes() == 0) return connection_->end(cause);
  failure_ = cause;
  reads_at_once_ = 1;
  has_caught_up_ = false;
  promotion_ = {};  // The primary may have had the same outage, which is no silence of its own.
  read_after(kRetryPause);
}

// It keeps trying, as the backlog may have taken long to read. The keeper ends a follower whose term is over.
void Follower::pass_fence() {
  auto take = [this](const std::vector<Fenced>& fenced) {
    if (!fenced[0].passed || fenced[0].hint.term != term_)
      return void(context_.env.loop.start_timer(kPollGap, connection_->guard([this] { pass_fence(); })));
    if (is_ending_ || is_outdated()) return;
    if (stretch_.new_base) return fill(*stretch_.new_base);
    stretch_.end ? take_cut() : read();
  };
  context_.replicas.fence({kCatalogGroup}, kFenceTimeout, connection_->guard(std::move(take)));
}

// The primary's clocks may be ahead. Of a point in the future, all that is known is that it was taken after its
// forerunner had been stored. That is about when the standby found the forerunner, if it has kept up.
std::int64_t Follower::time_of(const Stretch& stretch, std::int64_t read_us) {
  const Point point = stretch.end->point;
  if (std::exchange(dated_, point.epoch) == point.epoch) return position_.cursor.time_us;
  const std::int64_t forerunner_us = std::exchange(dated_us_, stretch.is_latest ? read_us : 0);
  const bool is_ahead = point.time_us > context_.env.loop.wall_us();
  return std::max(position_.cursor.time_us, is_ahead ? forerunner_us : point.time_us);
}

void Follower::take_cut() {
  if (is_ending_) return;
  const auto work = [backlog = backlog_, from = position_, level = context_.env.level.load()]() -> Result<Cut> {
    Cut cut = TH_TRY(backlog->next_cut(from));
    TH_TRY(check_level_of(*cut.primary, level));
    return cut;
  };
  connection_->compute(work, [this](const Cut& cut) { compile(cut.primary, [this, cut] { take_steps(cut); }); });
}

void Follower::compile(std::shared_ptr<const Catalog> primary, Task then) {
  for (const auto& [name, service] : primary->services) {
    for (const ServiceVersion& version : service.versions) {
      if (stored().natives.contains(version.artifact)) continue;
      auto deploy = [this, primary, &name, &version, then = std::move(then)](Bytes wasm) mutable {
        if (is_ending_) return;
        is_changing_ = true;
        auto compiled = [this, primary, &name, then = std::move(then)](const Result<ServiceVersion>& made) mutable {
          is_changing_ = false;
          if (made) return compile(std::move(primary), std::move(then));
          connection_->end(
              {made.error().code, made.error().reason, fmt::format("service {}: {}", name, made.error().detail)});
        };
        deployer_.deploy({.service = name, .wasm = std::move(wasm), .restored = RestoreVersion{"", name, version}},
                         connection_->guard(std::move(compiled)));
      };
      return connection_->run([version](ObjectStore& store) { return read_module(store, version); }, std::move(deploy));
    }
  }
  then();
}

void Follower::take_steps(Cut cut) {
  if (is_ending_) return;
  is_changing_ = true;
  connection_->compute([backlog = backlog_, from = position_] { return backlog->next_steps(from); },
                       [this, cut = std::move(cut)](Steps steps) {
                         position_.cursor.newest_term = std::max(position_.cursor.newest_term, steps.newest_term);
                         auto then = [this, cut, has_more = steps.has_more] {
                           has_more ? take_steps(cut) : end_cut(cut);
                         };
                         send(std::make_shared<Steps>(std::move(steps)), 0, std::move(then));
                       });
}

void Follower::send(const std::shared_ptr<Steps>& steps, std::size_t round, Task then) {
  if (round == steps->rounds.size()) return then();
  sender_.send(steps->rounds[round], [this, steps, round, then = std::move(then)](StepSender::Counts counts) mutable {
    // A predecessor's late step may have come between.
    const auto has_landed = [&](const GroupStep& one) { return counts.at(one.group) == one.step.leap->to; };
    if (!std::ranges::all_of(std::exchange(steps->rounds[round], {}), has_landed)) return probe([this] { resume(); });
    for (const auto& [group, count] : counts) position_.counts[group] = count;
    send(steps, round + 1, std::move(then));
  });
}

void Follower::end_cut(const Cut& cut) {
  StandbyCursor& cursor = position_.cursor;
  const Term newest_term = cursor.newest_term;
  if (cut.is_last) cursor = stretch_.end->cursor;
  cursor.newest_term = newest_term;
  cursor.catalog_index = cut.catalog_index;
  position_.primary = cut.primary;
  const bool is_whole = cursor.segment >= cursor.opens_at;
  auto then = [this, is_whole, is_last = cut.is_last] {
    is_changing_ = false;
    if (!is_last) return take_cut();
    if (!is_whole) return read();
    on_cut_(position_.cursor.time_us);
    go_on();
  };
  const bool is_unnoted = context_.env.loop.now() - stored_at_ >= kLongestUnnoted;
  const bool has_news = position_.primary != stored_primary_ || stored().stage < Stage::following ||
                        cursor.newest_term != stored().cursor.newest_term || cursor.span != stored().cursor.span ||
                        (is_unnoted && cursor.time_us != stored().cursor.time_us);
  is_whole&& has_news ? advance(Stage::following, then) : then();
}

void Follower::go_on() {
  using enum Promotion::Step;
  has_caught_up_ = has_caught_up_ || stretch_.is_latest;
  const Result<Promotion::Step> step = promotion_.next(stretch_, *position_.primary, stored().awaits_primary);
  if (step == ask_primary) return ask_to_stop();
  awaited_ = step ? "" : step.error().detail;
  has_all_ = step == end_with_all;
  step.value_or(read_on) == read_on ? read_after(stretch_.is_latest ? kPollGap : 0us) : promote();
}

// The standby follows on while the primary cannot be asked.
void Follower::ask_to_stop() {
  const auto work =
      [own = Successor{stored().label, context_.cluster.catalog()->cluster}](ObjectStore& store) -> Result<Result<>> {
    return Result<Result<>>(std::in_place, ask_to_hand_over(store, own, TH_TRY(read_followed_head(store, own.label))));
  };
  connection_->run(work, [this](const Result<>& asked) {
    awaited_ = asked ? "" : asked.error().detail;
    if (asked) promotion_.note_mark(context_.env.loop.now());
    if (asked && !std::exchange(is_listening_, true)) listen();
    read_after(asked ? kPollGap : kRetryPause);
  });
}

void Follower::listen() {
  if (is_ending_) return;
  Loop& loop = context_.env.loop;
  call_primary(context_.env, fetch_, *position_.primary, stored().label, kCallTimeout,
               connection_->guard([this, &loop, called_at = loop.now()](LifeSign sign) {
                 if (sign.runs) promotion_.note_life(called_at);
                 loop.start_timer(kRetryPause, connection_->guard([this] { listen(); }));
               }));
}

void Follower::read_after(Duration pause) {
  context_.env.loop.start_timer(pause, connection_->guard([this] { read(); }));
}

void Follower::advance(Stage stage, Task then) {
  AdvanceStandby change{turn_++, stage, position_.fill, position_.cursor, {}, has_all_};
  if (std::exchange(stored_primary_, position_.primary) != position_.primary)
    change.primary_catalog = encode(*position_.primary);
  stored_at_ = context_.env.loop.now();
  is_changing_ = true;
  context_.cluster.change(std::move(change),
                          connection_->guard([this, then = std::move(then)](const Result<Unheard>& changed) mutable {
                            is_changing_ = is_ending_;
                            changed ? then() : connection_->end(changed.error());
                          }));
}

void Follower::promote() {
  if (std::exchange(is_ending_, true)) return;
  position_.fill = stored().fill;
  position_.cursor.time_us = context_.cluster.standby_time_us();
  advance(Stage::ending, [this] { open_groups(); });
}

void Follower::open_groups() {
  const std::vector<PutTable> tables = tables_of(*position_.primary);
  const auto last_step = [&](GroupId group) {
    return leap(group, step_count::following(position_.fill, {}), step_count::filling(position_.fill + 1, 0) - 1,
                step_count::kPromoted, last_step_of(group, tables));
  };
  sender_.send(for_all_groups(*context_.cluster.catalog(), last_step), [this](const StepSender::Counts& counts) {
    for (const auto& [group, count] : counts) {
      if (count == step_count::kPromoted) continue;
      return connection_->end({Code::conflict, "steps_differ", fmt::format("group {} has lost its state", group)});
    }
    advance(Stage::promoted, [] { log::info("the standby is now the primary"); });
  });
}

}  // namespace th::archive
