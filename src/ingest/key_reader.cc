#include "ingest/key_reader.h"

#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "catalog/staging.h"
#include "ingest/formats/cell_text.h"
#include "ingest/ingest.h"
#include "ingest/read/stored_rows.h"
#include "rows/column/history.h"

namespace th {
namespace {

constexpr std::size_t kMostReplyBytes = 32_MiB;
constexpr Duration kRefreshPatience = 500ms;
constexpr Duration kAskPatience = 2s;
constexpr Duration kSwapPollGap = 5ms;

// Keeps the rows that come first in the table's order and fit in a reply, out of any number in any order.
class FirstRows {
 public:
  FirstRows(const Schema& schema, std::uint32_t limit) : limit_(limit) {
    const auto sort_by = [&](ColumnId column) { order_.push_back(schema.find(column) - schema.columns.data()); };
    if (schema.order_by) sort_by(schema.order_by);
    for (const ColumnId column : schema.primary_key) sort_by(column);
    key_.resize(order_.size());
  }

  void add(std::span<const Value> row, absl::FunctionRef<std::string()> to_json) {
    for (std::size_t at = 0; at < order_.size(); ++at)
      std::visit([&](auto value) { key_[at] = own(value); }, row[order_[at]]);
    if (first_left_out_ && key_ >= *first_left_out_) return;
    json_bytes_ += rows_.emplace(key_, to_json())->second.size();
    while (rows_.size() > limit_ || (!rows_.empty() && json_bytes_ - rows_.rbegin()->second.size() > kMostReplyBytes)) {
      auto last = rows_.extract(std::prev(rows_.end()));
      json_bytes_ -= last.mapped().size();
      first_left_out_ = std::move(last.key());
    }
  }

  bool has_more() const { return first_left_out_.has_value(); }
  std::string to_json() const { return fmt::format("[{}]", fmt::join(std::views::values(rows_), ",")); }

 private:
  using Cell = std::variant<std::monostate, std::int64_t, double, std::string>;
  using Key = std::vector<Cell>;

  static Cell own(std::string_view text) { return std::string(text); }
  static Cell own(auto value) { return value; }

  std::uint32_t limit_;
  std::vector<std::size_t> order_;  // Positions of columns.
  Key key_;                         // Of the present row.
  std::multimap<Key, std::string> rows_;
  std::size_t json_bytes_ = 0;
  std::optional<Key> first_left_out_;
};

Result<KeyRows> scan(const PartitionVersion& version, const ReadKey& request, LeaderHint leader) {
  TH_TRY(version.check_whole(request.table));
  const Schema schema = present_columns(*TH_TRY(stored_schema(version, request.table)));
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  ScanSpec spec{.table = request.table};
  std::vector<std::string> labels;
  for (const Column& column : schema.columns) {
    spec.columns.push_back(column.id);
    labels.push_back((labels.empty() ? "\n{" : ",") + cell_to_json(column, std::string_view(column.name)) + ":");
  }
  FirstRows first(schema, request.limit);
  TH_TRY(visit_stored_rows(version, spec, &request.key.values, [&](std::span<const Value> row) {
    first.add(row, [&] {
      std::string json;
      for (std::size_t at = 0; at < row.size(); ++at) {
        // Many readers of JSON round a bare number to 53 bits, and nearly every digest has more.
        const std::string_view quote = numbering && at == numbering->digest ? "\"" : "";
        json.append(labels[at]).append(quote).append(cell_to_json(schema.columns[at], row[at])).append(quote);
      }
      return json + '}';
    });
    return true;
  }));
  KeyRows rows{request.key.partition, leader, version.index(), first.to_json()};
  rows.more = first.has_more();
  return rows;
}

}  // namespace

KeyReader::KeyReader(Env& env, Bus& bus, Replicas& replicas, Cluster& cluster)
    : env_(env), cluster_(cluster), reads_(env, bus, replicas, cluster, kAskPatience, scan) {}

void KeyReader::read(std::string table, std::string key, std::uint32_t limit, Duration timeout,
                     ReadLine::GivenUp given_up, Done<KeyRows> done, TableId dropped) {
  const Instant deadline = env_.loop.now() + timeout;
  cluster_.refresh(std::min(timeout / 2, kRefreshPatience), [this, table = std::move(table), key = std::move(key),
                                                             limit, deadline, dropped, given_up = std::move(given_up),
                                                             done = std::move(done)](Result<> fresh) mutable {
    if (is_swapping(*cluster_.catalog(), table)) {
      const Duration left = deadline - env_.loop.now() - kSwapPollGap;
      if (left <= 0us || (given_up && *given_up)) return done(still_swapping(table));
      env_.loop.start_timer(kSwapPollGap, [=, this, done = std::move(done)]() mutable {
        read(table, key, limit, left, given_up, std::move(done), dropped);
      });
      return;
    }
    // Without a leader for the catalog, the copy that is here serves. It cannot tell that a name has no table now,
    // or that a key does not fit it.
    Done<KeyRows> answer = [fresh = std::move(fresh), done = std::move(done)](Result<KeyRows> rows) mutable {
      done(!rows && !rows.error().retryable() && !fresh ? std::unexpected(fresh.error()) : std::move(rows));
    };
    const Catalog& catalog = *cluster_.catalog();
    const TableInfo* const found = catalog.find_table(table);
    if (found == nullptr) return answer(no_such_table(table));
    Result<PartitionKey> parsed = parse_partition_key(found->schema, key, catalog.partitions);
    if (!parsed) return answer(std::unexpected(std::move(parsed).error()));
    if (found->id == dropped) {
      const Result<> is_final = cluster_.await_recall(dropped);
      return answer(is_final ? no_such_table(table) : std::unexpected(is_final.error()));
    }
    // A swap may give the name to another table meanwhile.
    auto follow_swap = [=, this, id = found->id, answer = std::move(answer)](Result<KeyRows> rows) mutable {
      if (rows || rows.error().code != Code::not_found) return answer(std::move(rows));
      read(table, key, limit, std::max<Duration>(deadline - env_.loop.now(), 0us), given_up, std::move(answer), id);
    };
    reads_.ask({found->id, *std::move(parsed), limit}, deadline, std::move(follow_swap), given_up);
  });
}

}  // namespace th
