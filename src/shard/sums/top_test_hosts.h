#pragma once

// The hosts of one top, made without a guest or files, for tests and benchmarks.

#include "base/codec.h"
#include "partial/focus.h"
#include "partial/test_tree.h"
#include "shard/run/adder.h"
#include "shard/sums/top_extract.h"
#include "shard/sums/top_sum.h"

namespace th::sums::testing {

using th::testing::Sums;

// A function with one top, whose rows are a key and a score. Its second measure, if any, counts them.
struct TopFunction {
  enum class Keys : std::uint8_t { integers, texts, pairs };

  Keys keys = Keys::integers;
  std::uint32_t measures = 1;
  bool is_local = false;
  std::uint32_t keep = 1;

  abi::KeyKind kind() const { return keys == Keys::integers ? abi::KeyKind::integer : abi::KeyKind::bytes; }
  abi::Stage stage() const {
    const abi::Ranking ranking = is_local ? abi::Ranking::local : abi::Ranking::spanning;
    return {.shape = abi::Shape::row,
            .tallies = {{"top", kind(), ranking, false, std::vector<abi::ColumnHeader>(measures)}}};
  }

  // Calls `sink` with what these rows emit.
  template <class Sink>
  Result<> emit(std::span<const Sums::value_type> rows, Sink sink) const {
    for (; !rows.empty(); rows = rows.subspan(std::min<std::size_t>(rows.size(), 2048))) {
      std::vector<std::int64_t> ids;
      std::vector<std::int64_t> scores;
      std::vector<std::uint16_t> entries;
      std::vector<std::uint32_t> bounds{0};
      std::string text;
      for (const auto& [key, score] : rows | std::views::take(2048)) {
        ids.push_back(keys == Keys::texts ? std::ssize(ids) : key);
        scores.push_back(score);
        entries.push_back(static_cast<std::uint16_t>(entries.size()));
        if (keys == Keys::texts) bounds.push_back(static_cast<std::uint32_t>(text.append(std::to_string(key)).size()));
      }
      const std::vector<std::int64_t> ones(ids.size(), 1);
      const std::span<const std::int64_t> tally(ids);
      const std::array<EmittedValues, 2> values{{{scores, entries}, {ones, entries}}};
      const EmittedTexts::Dictionary dictionary{0, bounds.data(), text.data()};
      const KeyPairs pairs{{{{ones}, {ids}}}};
      TH_TRY(sink(Emitted{.keys = {&tally, 1},
                          .measures = std::span(values).first(measures),
                          .texts = {{&dictionary, 1}, static_cast<std::uint32_t>(bounds.size() - 1)},
                          .pairs = {&pairs, keys == Keys::pairs ? 1U : 0U}}));
    }
    return {};
  }

  // The partial that a scan gives.
  Bytes tally(const Sums& rows, std::uint32_t kept) const {
    const abi::Budget budget = Limits().default_budget;
    const abi::Rank rank{kept};
    const abi::Stage own = stage();
    Adder adder(own, {&rank, 1}, budget);
    emit(rows, [&](const Emitted& emitted) { return adder.add(emitted); }).value();
    return adder.finish();
  }

  std::shared_ptr<const TopLayout> watching(const Sums& rows, std::uint32_t bucket_bits,
                                            std::uint32_t longest = 0) const {
    const Bytes all = tally(rows, abi::kKeepAll);
    const abi::TallyView view = read_tallies(all).value()[0];
    return TopLayout::make({{0, 0, measures, is_local, bucket_bits, key_list_of(view, all_rows(view)), longest}})
        .value();
  }
};

struct TopHost {
  struct Partition {
    std::uint32_t number = 0;
    Sums rows;
    Sums others;                      // In its records, but dead or outside the window.
    std::uint64_t rows_for_each = 1;  // What the coordinator is told.
  };

  // What the last order has left, and the rows that each partition had then.
  struct Kept {
    std::optional<TopSum::State> state;
    std::vector<Sums> rows;
  };

  std::vector<Partition> partitions;
  std::shared_ptr<const TopLayout> layout;  // Null if it has no sums.
  std::shared_ptr<Kept> kept = nullptr;     // Null if each order starts afresh.

  Sums rows() const {
    Sums all;
    for (const Partition& partition : partitions) all.insert(all.end(), partition.rows.begin(), partition.rows.end());
    return all;
  }

  // From two records and two edges for each partition. It fails if it has to scan.
  Result<Disclosure> answer(const TopFunction& function, Job job, std::uint32_t sources) const {
    if (!layout) return fail(Code::unavailable, "no_sums", "it has to scan");
    OrderRun::Setup setup{.order = {.sources = sources}, .job = std::move(job)};
    for (const Partition& partition : partitions) {
      setup.shards.push_back({setup.shards.size(), nullptr});
      setup.order.targets.partitions.emplace_back(partition.number);
    }
    std::optional<TopSum::State> state = kept ? std::exchange(kept->state, {}) : std::nullopt;
    const bool moves = state.has_value();
    TopSum sum(setup, *layout, /*pools_shards=*/false, std::move(state).value_or(TopSum::State()));
    for (std::size_t shard = 0; shard < partitions.size(); ++shard)
      TH_TRY(moves ? add_changes(function, sum, shard) : add_records(function, sum, shard));
    TH_TRY(sum.open());
    for (std::size_t shard = 0; shard < partitions.size(); ++shard) {
      if (sum.is_open(shard)) TH_TRY(add_extract(function, sum, shard));
    }
    Result<Disclosure> told = sum.finish(function.tally({}, function.keep));
    if (!kept) return told;
    *kept = {std::move(sum).release()};
    for (const Partition& partition : partitions) kept->rows.push_back(partition.rows);
    return told;
  }

 private:
  using Rows = std::span<const Sums::value_type>;
  // The rows before the window's first step, those of its steps, those of them to subtract, and an edge to add.
  struct Cut {
    explicit Cut(const Partition& partition)
        : before(Rows(partition.others).first(partition.others.size() / 2)),
          dead(Rows(partition.others).subspan(before.size())),
          edge(Rows(partition.rows).last(partition.rows.size() / 8)),
          stored(Rows(partition.rows).first(partition.rows.size() - edge.size())) {}

    Rows before, dead, edge, stored;
  };

  Result<> add_records(const TopFunction& function, TopSum& sum, std::size_t shard) const {
    const Cut cut(partitions[shard]);
    TopCells prefix(*layout);
    for (const auto& [parts, sign] : {std::pair(std::vector{cut.before}, -1), {{cut.dead, cut.stored}, 1}}) {
      for (const Rows part : parts)
        TH_TRY(function.emit(part, [&](const Emitted& emitted) { return prefix.add(emitted, 1); }));
      Bytes record;
      prefix.write(record, /*fine=*/(cut.stored.size() + sign) % 3 == 0);
      TH_TRY(sum.cells(shard).add(record + '\0', sign));
    }
    TH_TRY(function.emit(cut.edge, [&](const Emitted& emitted) { return sum.add(emitted, 1, shard); }));
    return function.emit(cut.dead, [&](const Emitted& emitted) { return sum.add(emitted, -1, shard); });
  }

  Result<> add_changes(const TopFunction& function, TopSum& sum, std::size_t shard) const {
    std::array both{partitions[shard].rows, kept->rows[shard]};
    std::ranges::for_each(both, std::ranges::sort);
    for (const int sign : {1, -1}) {
      Sums rows;
      std::ranges::set_difference(both[sign > 0 ? 0 : 1], both[sign > 0 ? 1 : 0], std::back_inserter(rows));
      TH_TRY(function.emit(rows, [&](const Emitted& emitted) { return sum.add(emitted, sign, shard); }));
    }
    return {};
  }

  Result<> add_extract(const TopFunction& function, TopSum& sum, std::size_t shard) const {
    const Cut cut(partitions[shard]);
    std::vector<TopExtract> steps(3, TopExtract(*layout, {.keeps_watched = cut.stored.size() % 3 == 0}));
    for (std::size_t step = 0; const Rows rows : {cut.before, cut.dead, cut.stored}) {
      const auto add = [&](const Emitted& emitted) { return TopCells(*layout).add(emitted, 1, nullptr, &steps[step]); };
      TH_TRY(function.emit(rows, add));
      ++step;
    }
    const Bytes extract = TopExtract::write(std::array<const TopExtract*, 3>{steps.data(), &steps[1], &steps[2]});
    TH_TRY(sum.add_opened(extract, {1, 3}, 1, shard));
    TH_TRY(function.emit(cut.edge, [&](const Emitted& emitted) { return sum.add_opened(emitted, 1, shard); }));
    return function.emit(cut.dead, [&](const Emitted& emitted) { return sum.add_opened(emitted, -1, shard); });
  }
};

struct TopCall {
  Result<Bytes> partial;
  Bytes forecast;  // These two are for the next call.
  Bytes guess;
  std::vector<disclosure::Focus> focuses;  // Of each run of the plan.
  th::testing::Tree::Costs costs;
  std::uint32_t scans = 0;  // Orders that ran on all their rows.
};

// Plays a call, with a relay for each `cell` of hosts unless that is zero. `tamper` gets each reply from stored sums.
inline TopCall call_top(const TopFunction& function, std::span<const TopHost> hosts, std::size_t cell,
                        const abi::Budget& budget = Limits().default_budget, Bytes forecast = {},
                        const std::function<void(Bytes&)>& tamper = {}) {
  TopCall call;
  std::uint32_t partitions = 0;
  std::uint64_t rows = 0;
  for (const TopHost& host : hosts) {
    partitions += host.partitions.size();
    for (const TopHost::Partition& partition : host.partitions) rows += partition.rows.size() * partition.rows_for_each;
  }
  while (true) {
    call.focuses.push_back(focus_of(forecast));
    th::testing::Tree tree(budget, hosts.size(), forecast);
    tree.context = {rows, /*is_guess=*/call.focuses.size() == 1};
    const auto run = [&]() -> Result<Bytes> {
      std::vector<std::size_t> top;
      std::vector<std::size_t> behind;
      for (const TopHost& host : hosts) {
        const Job job{.budget = budget, .ranks = {{function.keep}}, .partitions = partitions, .forecast = forecast};
        Result<Disclosure> told = host.answer(function, job, static_cast<std::uint32_t>(hosts.size()));
        if (told && tamper) tamper(told->reply);
        call.scans += told ? 0 : 1;
        (cell == 0 ? top : behind)
            .push_back(told ? tree.add_host(*std::move(told))
                            : TH_TRY(tree.add_host(function.tally(host.rows(), function.keep))));
        if (cell != 0 && (behind.size() == cell || &host == &hosts.back()))
          top.push_back(TH_TRY(tree.add_relay(std::exchange(behind, {}))));
      }
      Combiner::Finished finished = TH_TRY(tree.settle(top));
      call.forecast = std::move(finished.forecast);
      call.guess = std::move(finished.guess);
      return std::move(finished.partial);
    };
    call.partial = run();
    call.costs += tree.costs;
    if (call.partial || call.partial.error().reason != "top_not_proved") return call;
    forecast = tree.next_forecast().value();
  }
}

}  // namespace th::sums::testing
