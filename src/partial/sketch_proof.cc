#include "partial/sketch_proof.h"

#include <cmath>

#include "base/check.h"
#include "base/ensure.h"
#include "partial/watch_list.h"

namespace th {
namespace {

using disclosure::bad_answer;
using disclosure::Focus;
using disclosure::Opening;

// Every host tells every key of an open bucket. Beyond this many buckets of all hosts, the rounds over whole tallies
// send less, unless those buckets have few rows.
constexpr std::size_t kMostOpenedOfAllHosts = 2048;
// Their keys take about as many bytes as the sketches of 300 hosts.
constexpr double kFewOpenedRows = 65'536;

// The plan runs again on later rows, so what comes this near the bar is opened too.
Int128 near(Int128 bar) { return bar - bar / 16; }
// The same for a later call.
Int128 within_reach(Int128 bar) { return bar - bar / 4; }

// What the sketches of all editions say of a spanning tally, key by key.
class Totals {
 public:
  Totals(const SketchSum& sum, abi::KeyKind kind) : sum_(sum), keys_(kind) {}

  // `opening` may be null.
  Result<> add_up(const Opening* opening) {
    bits_ = opening != nullptr ? opening->bucket_bits : 0;
    for (const SketchSum::Edition& edition : sum_.editions()) bits_ = std::max(bits_, edition.bucket_bits());
    open_ = TH_TRY(open_buckets(opening != nullptr ? *opening : Opening(), bits_));
    bounds_.resize(open_.size());
    for (const SketchSum::Edition& edition : sum_.editions()) {
      for (std::uint32_t bucket = 0; bucket < bounds_.size(); ++bucket) bounds_[bucket] += bound_in(edition, bucket);
    }
    for (const SketchSum::Edition& edition : sum_.editions()) TH_TRY(add_watched(edition));
    fold_inexact();
    for (const SketchSum::Edition& edition : sum_.editions()) {
      TH_ENSURE(edition.opened.has_value() == (opening != nullptr), "sketches open the buckets that were asked for");
      if (edition.opened) TH_TRY(add_opened(TH_TRY(edition.opened->freeze())->views()[0]));
    }
    return {};
  }

  // The most that a key can have which is not exact.
  Int128 ceiling() const {
    Int128 most = 0;
    for (std::size_t bucket = 0; bucket < bounds_.size(); ++bucket)
      most = std::max(most, open_[bucket] != 0 ? 0 : bounds_[bucket]);
    return most;
  }

  // The k-th exact total, or zero.
  Int128 bar(std::uint32_t keep) const {
    return exact_.size() < keep ? 0 : scores()[highest(exact_, scores(), keep).back()];
  }

  Opening reaching(Int128 score) const {
    Opening opening{.bucket_bits = bits_};
    for (std::uint32_t bucket = 0; bucket < bounds_.size(); ++bucket) {
      if (bounds_[bucket] >= score) opening.buckets.push_back(bucket);
    }
    return opening;
  }

  // The exact keys with at least this score.
  Bytes write(const abi::TallyHeader& header, Int128 least) const {
    TallyRows rows = exact_;
    std::erase_if(rows, [&](std::uint32_t row) { return scores()[row] < least; });
    Bytes told;
    TallyWriter out(1, {&told});
    keys_.write(out, header, columns_.size(), rows);
    for (const std::vector<Int128>& column : columns_)
      out.column(abi::Merge::sum, rows.size(), [&](std::size_t at) { return abi::Wide::of(column[rows[at]]); });
    return told;
  }

 private:
  struct Watched {
    std::uint32_t bucket = 0;
    std::uint32_t editions = 0;  // That watch it.
    Int128 spared = 0;           // Their part of its bucket's bound, which the key is not in.
  };

  std::span<const Int128> scores() const { return columns_[0]; }
  std::int64_t bound_in(const SketchSum::Edition& edition, std::uint32_t bucket) const {
    return edition.buckets[bucket >> (bits_ - edition.bucket_bits())];
  }
  TallyRows insert(const abi::TallyView& keys) {
    TallyRows rows = keys_.insert(keys);
    for (std::vector<Int128>& column : columns_) column.resize(keys_.size());
    return rows;
  }

  Result<> add_watched(const SketchSum::Edition& edition) {
    const auto list = read_key_list(edition.keys, keys_.kind());
    if (!list || list->size() * columns_.size() != edition.sums.size()) return bad_answer();
    TH_ENSURE(WatchList::edition_of(edition.keys, edition.bucket_bits()) == edition.number,
              "a sketch names the keys that it has summed");
    const TallyRows rows = insert(*list);
    watched_.resize(keys_.size());
    for (std::size_t at = 0; at < rows.size(); ++at) {
      Watched& key = watched_[rows[at]];
      key.bucket = bucket_of(id_of(*list, at), bits_);
      if (open_[key.bucket] != 0) continue;
      ++key.editions;
      key.spared += bound_in(edition, key.bucket);
      for (std::size_t column = 0; column < columns_.size(); ++column)
        columns_[column][rows[at]] += edition.sums[column * rows.size() + at];
    }
    return {};
  }

  // A key that only some editions watch has a bound of its own, which its bucket then has to cover.
  void fold_inexact() {
    std::vector<std::pair<std::uint32_t, Int128>> raised;
    for (std::uint32_t row = 0; row < watched_.size(); ++row) {
      const Watched& key = watched_[row];
      if (key.editions == sum_.editions().size()) {
        exact_.push_back(row);
      } else {
        raised.emplace_back(key.bucket, scores()[row] + bounds_[key.bucket] - key.spared);
      }
    }
    for (const auto& [bucket, bound] : raised) bounds_[bucket] = std::max(bounds_[bucket], bound);
  }

  Result<> add_opened(const abi::TallyView& opened) {
    if (opened.header.key_kind != keys_.kind() || opened.columns.size() != columns_.size()) return bad_answer();
    const TallyRows rows = insert(opened);
    is_opened_.resize(keys_.size());
    for (std::size_t column = 0; column < columns_.size(); ++column) {
      if (opened.columns[column].header != abi::ColumnHeader()) return bad_answer();
      for (std::size_t at = 0; at < rows.size(); ++at)
        columns_[column][rows[at]] += opened.columns[column].values.wide(at).value();
    }
    for (std::size_t at = 0; at < rows.size(); ++at) {
      TH_ENSURE(open_[bucket_of(id_of(opened, at), bits_)] != 0, "an opened key is of an open bucket");
      if (!is_opened_[rows[at]]) exact_.push_back(rows[at]);
      is_opened_[rows[at]] = true;
    }
    return {};
  }

  const SketchSum& sum_;
  KeySet keys_;
  std::vector<std::vector<Int128>> columns_{sum_.columns()};  // Each is by key, as are the next two.
  std::vector<Watched> watched_;
  std::vector<bool> is_opened_;
  TallyRows exact_;
  std::uint32_t bits_ = 0;
  std::vector<std::uint8_t> open_;  // By bucket, as is the next.
  std::vector<Int128> bounds_;
};

class Weighing {
 public:
  Weighing(Intake& intake, Focus asked, Combiner::Context context)
      : intake_(intake), context_(context), asked_(std::move(asked)), next_(asked_) {}

  Result<SketchVerdict> run() {
    for (const auto& [position, sum] : intake_.sketches()) {
      MergedTally& known = intake_.merged().tallies()[position];
      if (sum.overflows() || asked_.wants_tallies) return SketchVerdict{Focus{.wants_tallies = true}};
      const bool is_local = known.header().ranking == abi::Ranking::local;
      is_local ? weigh_local(position, sum, known) : TH_TRY(weigh_spanning(position, sum, known));
    }
    if (next_.wants_tallies) TH_PROBE("sketch.gave_up");
    if (next_.wants_tallies) return SketchVerdict{Focus{.wants_tallies = true}};
    return is_proved_ ? SketchVerdict{.guess = std::move(guess_)} : SketchVerdict{std::move(next_)};
  }

 private:
  // The round after an opening is the last with sketches, unless that was a guess.
  void open(std::uint32_t position, Opening opening) {
    TH_PROBE("sketch.opened");
    is_proved_ = false;
    next_.wants_tallies |= !asked_.openings.empty() && !context_.is_guess;
    std::erase_if(next_.openings, [position](const Opening& each) { return each.tally == position; });
    next_.openings.emplace_back(std::move(opening)).tally = position;
  }

  bool is_affordable(const Opening& opening, const SketchSum& sum) const {
    const double share =
        std::ldexp(static_cast<double>(opening.buckets.size()), -static_cast<int>(opening.bucket_bits));
    return opening.buckets.size() * sum.hosts() <= kMostOpenedOfAllHosts ||
           share * static_cast<double>(context_.rows) <= kFewOpenedRows;
  }

  // Where rows are few, any new one may lift its bucket over the bar.
  void guess_spanning(std::uint32_t position, const SketchSum& sum, const Totals& totals, Int128 bar) {
    if (opening_of(asked_, position) == nullptr || totals.reaching(near(bar)).buckets.empty()) return;
    const bool has_few_rows = static_cast<double>(context_.rows) <= kFewOpenedRows;
    Opening opening = has_few_rows ? Opening{.buckets = {0}} : totals.reaching(within_reach(bar));
    if (!is_affordable(opening, sum)) opening = totals.reaching(near(bar));
    if (is_affordable(opening, sum)) guess_.openings.emplace_back(std::move(opening)).tally = position;
  }

  void weigh_local(std::uint32_t position, const SketchSum& sum, const MergedTally& known) {
    const Int128 bar = bar_of(known);
    if (bar > sum.ceiling()) {
      if (opening_of(asked_, position) != nullptr && bar <= INT64_MAX)
        guess_.openings.push_back({.tally = position, .floor = static_cast<std::int64_t>(within_reach(bar))});
      return;
    }
    // A host does not know which of its watched keys without a positive score have rows.
    next_.wants_tallies |= bar <= 0;
    open(position, {.floor = static_cast<std::int64_t>(near(std::max<Int128>(bar, 0)))});
  }

  Result<> weigh_spanning(std::uint32_t position, const SketchSum& sum, MergedTally& known) {
    if (std::ranges::any_of(sum.editions(), &Bytes::empty, &SketchSum::Edition::keys)) {
      TH_PROBE("sketch.lacked_keys");
      TH_ENSURE(!asked_.wants_keys, "sketches name their keys when they are asked to");
      next_.wants_keys = true;
      is_proved_ = false;
      return {};
    }
    Totals totals(sum, known.keys().kind());
    TH_TRY(totals.add_up(opening_of(asked_, position)));
    Int128 least = kBelowAll;
    Int128 next = totals.ceiling();
    // Beside hosts that have told tallies, any watched key may be a rival. Otherwise only the winners matter.
    if (!intake_.spanning().contains(position)) {
      least = totals.bar(known.header().keep);
      if (least <= next) {
        Opening opening = totals.reaching(near(least));
        next_.wants_tallies |= least <= 0 || !is_affordable(opening, sum);
        open(position, std::move(opening));
        return {};
      }
      guess_spanning(position, sum, totals, least);
      next = least - 1;
    }
    const Bytes told = totals.write(known.header(), least);
    const disclosure::Rest rest{.tally = position, .keys = 1, .next = abi::Wide::of(next), .hosts = sum.hosts()};
    Evidence& evidence = intake_.spanning().try_emplace(position, known, intake_.sources()).first->second;
    return evidence.learn(intake_.sources(), TH_TRY(read_tallies(told))[0], rest);
  }

  Intake& intake_;
  const Combiner::Context context_;
  const Focus asked_;
  Focus next_;
  Focus guess_;
  bool is_proved_ = true;
};

}  // namespace

Result<SketchVerdict> weigh_sketches(Intake& intake, std::string_view forecast, Combiner::Context context) {
  if (intake.sketches().empty()) return SketchVerdict();
  return Weighing(intake, focus_of(forecast), context).run();
}

}  // namespace th
