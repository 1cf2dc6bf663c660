#include "call/gather.h"

#include "base/check.h"
#include "base/ensure.h"
#include "base/metrics.h"
#include "partial/focus.h"
#include "partial/tallies.h"

namespace th {
namespace {

void count_rerun(Env& env, const disclosure::Focus& focus) {
  const char* const wanted = focus.wants_tallies ? "tallies" : focus.openings.empty() ? "keys" : "buckets";
  env.metrics.counter("top_reruns_total", "Plans that ran again since sketches proved no top", {{"for", wanted}})
      .Increment();
}

}  // namespace

Gather::Gather(Env& env, Waves& waves, Scatter& scatter, const abi::Budget& budget, Bytes forecast, bool is_guess,
               Instant deadline, Offload offload, Done<Combiner::Finished> done)
    : env_(env),
      waves_(waves),
      scatter_(scatter),
      budget_(budget),
      deadline_(deadline),
      offload_(std::move(offload)),
      done_(std::move(done)),
      work_(std::make_shared<Work>(this, Combiner(budget))) {
  parts_.reserve(scatter.parts().size());
  work_->reports.reserve(scatter.parts().size());
  // Copying a pointer locks its count, just before the report, and so would wait for each miss in turn.
  for (const Scatter::Part& part : scatter.parts()) {
    if (part.report) __builtin_prefetch(reinterpret_cast<const char*>(part.report.get()) - sizeof(std::size_t), 1);
  }
  for (std::uint32_t part = 0; part < scatter.parts().size(); ++part) {
    if (!scatter.parts()[part].report) continue;
    parts_.push_back(part);
    work_->reports.push_back(scatter.parts()[part].report);
  }
  step([forecast = std::move(forecast), is_guess,
        expected = scatter.partitions()](Work& work) -> Result<Combiner::Step> {
    TH_TRY(check_coverage(expected, work.reports));
    std::vector<std::string_view> replies;
    replies.reserve(work.reports.size());
    Combiner::Context context{.rows = 0, .is_guess = is_guess};
    for (const auto& report : work.reports) {
      replies.emplace_back(*report->partial);
      context.rows += report->rows;
    }
    return work.combiner->start(replies, forecast, context);
  });
}

Gather::~Gather() {
  work_->owner = nullptr;
  cancel_asks();
}

void Gather::step(Fn<Result<Combiner::Step>(Work&)> compute) {
  offload_(
      [work = work_, compute = std::move(compute)]() mutable {
        Result<Combiner::Step> step = compute(*work);
        // Otherwise the loop would free what this thread has in its cache.
        if (step && std::holds_alternative<Combiner::Finished>(*step)) {
          work->combiner.reset();
          work->reports.clear();
        }
        return step;
      },
      [work = work_](Result<Combiner::Step> step) {
        if (work->owner != nullptr) work->owner->on_step(std::move(step));
      });
}

void Gather::on_step(Result<Combiner::Step> step) {
  if (!step) {
    can_never_fit_ = work_->combiner->can_never_fit();
    next_forecast_ = work_->combiner->next_forecast();
    if (next_forecast_) count_rerun(env_, focus_of(*next_forecast_));
    return done_(std::unexpected(std::move(step).error()));
  }
  if (auto* finished = std::get_if<Combiner::Finished>(&*step)) return done_(std::move(*finished));

  asked_.clear();
  took_replies_ = true;
  answer_bytes_ = 0;
  if (std::holds_alternative<Combiner::Shuffle>(*step)) {
    ask_shuffle(std::get<Combiner::Shuffle>(*std::move(step)));
  } else {
    ask_round(std::get<Combiner::Round>(*std::move(step)));
  }
  if (asked_.empty()) return done_(broken_assertion("a top that is not yet proved has a host to ask"));
  unanswered_ = asked_.size();
  work_->answers.assign(asked_.size(), {});
}

void Gather::ask_round(Combiner::Round round) {
  TH_PROBE("top_k_round");
  most_answer_bytes_ = round.most_bytes;
  for (auto& question : round.questions) {
    ask(parts_[question.reply], {.bytes = std::move(question.bytes), .kept = work_->reports[question.reply]->kept});
  }
}

void Gather::ask_shuffle(Combiner::Shuffle shuffle) {
  TH_PROBE("top_k_shuffle");
  most_answer_bytes_ = shuffle.most_bytes;
  std::vector<KeptSource> sources;
  for (const std::uint32_t number : parts_) {
    const Scatter::Part& part = scatter_.parts()[number];
    if (part.report->kept) sources.push_back({part.host, part.report->kept});
  }
  std::size_t merger = env_.loop.random() % parts_.size();
  for (Bytes& slice : shuffle.slices) {
    ask(parts_[merger++ % parts_.size()], {.bytes = std::move(slice), .slice_of = sources, .slice_budget = budget_});
  }
  watch_.emplace(env_, waves_, scatter_, deadline_, [this](std::uint32_t part) { evict(part); });
}

void Gather::ask(std::uint32_t part, Question question) {
  question.time_left_us = (deadline_ - env_.loop.now()).count();
  network_bytes_ += question.bytes.size();
  const auto tag = static_cast<std::uint32_t>(asked_.size());
  asked_.push_back({part, waves_.question(scatter_.parts()[part].host, std::move(question), *this, tag)});
}

void Gather::cancel_asks() {
  for (const Asked& asked : std::exchange(asked_, {})) waves_.cancel(asked.id);
  watch_.reset();
}

void Gather::evict(std::uint32_t part) {
  cancel_asks();
  scatter_.evict(part);
}

void Gather::on_answer(std::uint32_t tag, Result<Bytes> answer) {
  if (!answer && is_too_large(answer.error())) {
    cancel_asks();
    return step([error = std::move(answer).error()](Work& work) { return work.combiner->fall_back(error); });
  }
  if (!answer) {
    const Code code = answer.error().code;
    // Ordering the partitions again would only add to the load of a host that has no room for its answer.
    const bool no_room = answer.error().reason == "overloaded" || answer.error().reason == kNoMemory;
    if (code == Code::budget || code == Code::failed || code == Code::internal || no_room)
      return done_(std::unexpected(std::move(answer).error()));
    if (!watch_) return on_lost(tag);
    // A slice draws on every host, and its failure does not tell which one is gone.
    for (const std::uint32_t part : parts_) {
      if (scatter_.parts()[part].report->kept) evict(part);
    }
    return;
  }
  network_bytes_ += answer->size();
  answer_bytes_ += answer->size();
  work_->answers[tag] = *std::move(answer);
  // The answers of many hosts or slices would pile up before the combiner saw them.
  if (answer_bytes_ > most_answer_bytes_) {
    cancel_asks();
  } else if (--unanswered_ != 0) {
    return;
  }
  watch_.reset();
  step([](Work& work) { return work.combiner->resume(work.answers); });
}

void Gather::on_lost(std::uint32_t tag) { evict(asked_[tag].part); }

std::span<const PartitionId> Gather::partitions_of(std::uint32_t tag) const {
  return scatter_.parts()[asked_[tag].part].led_partitions();
}

}  // namespace th
