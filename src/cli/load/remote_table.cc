#include "cli/load/remote_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>

#include <nlohmann/json.hpp>

#include "base/codec.h"
#include "catalog/columns.h"
#include "cli/load/file_options.h"
#include "cli/load/input.h"
#include "cli/settling.h"
#include "ingest/formats/schema_json.h"

namespace th::load {
namespace {

template <class Answer>
Result<Answer> decode_answer(const HttpResponse& response) {
  const nlohmann::json text = nlohmann::json::parse(response.body)["encoded"];
  Bytes encoded;
  if (!text.is_string() || !absl::Base64Unescape(text.get<std::string>(), &encoded)) return not_from_a_node();
  Result<Answer> answer = decode<Answer>(encoded);
  if (!answer) return not_from_a_node();
  return answer;
}

// Takes what half of a request may hold off the front.
template <class T>
std::vector<T> take_some(std::span<const T>& all) {
  std::vector<T> some;
  for (std::size_t size_bytes = 0; !all.empty() && some.size() < kMostSoughtSources; all = all.subspan(1)) {
    size_bytes += encode(all.front()).size();
    if (size_bytes > kMostSourceRequestBytes / 2 && !some.empty()) break;
    some.push_back(all.front());
  }
  return some;
}

// It is left as it is if the answer lacks the header.
template <class Number>
Result<> read_header(const HttpResponse& response, const char* name, Number& number) {
  const auto text = header_value(response.headers, name);
  return !text || absl::SimpleAtoi(std::string(*text), &number) ? Result<>() : not_from_a_node();
}

}  // namespace

Result<RemoteTable> RemoteTable::open(Client& client, const std::string& name) {
  const HttpResponse response =
      TH_TRY(client.send_retrying({"GET", "/v1/tables/" + url_escape(name), {{"tallyhost-encoded", "1"}}}));
  RemoteTable table;
  table.name_ = name;
  // Before release 0.9.0, no schema has more than its JSON shows.
  const bool is_encoded = nlohmann::json::parse(response.body).contains("encoded");
  table.schema_ = TH_TRY(is_encoded ? decode_answer<Schema>(response) : parse_schema(response.body));
  TH_TRY(validate(table.schema_));
  table.stored_columns_ = static_cast<std::uint32_t>(table.schema_.columns.size());
  TH_TRY(read_header(response, "tallyhost-table-id", table.id_.value));
  table.first_generation_ = table.id_;
  TH_TRY(read_header(response, "tallyhost-first-generation", table.first_generation_.value));
  TH_TRY(read_header(response, "tallyhost-level", table.level_));
  TH_TRY(read_header(response, kLossesHeader, table.losses_));
  TableId stage;
  TH_TRY(read_header(response, "tallyhost-stage", stage.value));
  if (stage) table.stage_id_ = stage;
  table.version_ = header_value(response.headers, "tallyhost-table-version");
  table.is_closed_ = header_value(response.headers, "tallyhost-closed") == "1";
  if (!absl::CUnescape(std::string(header_value(response.headers, "tallyhost-mirror").value_or("")), &table.mirror_))
    return not_from_a_node();
  return table;
}

Result<RemoteTable> RemoteTable::open_to_write(Client& client, const std::string& name) {
  RemoteTable table = TH_TRY(open(client, name));
  if (table.level_ >= kLevel) return table;
  return fail(Code::conflict, kOtherLevel,
              "the cluster is at level {}, and this command needs level {}. Upgrade all nodes to release {}, and run "
              "`tallyhost upgrade finish`. Nothing was changed",
              table.level_, kLevel, this_release().name);
}

Result<> RemoteTable::plan_schema(const std::string& text, bool may_forget_deleted) {
  may_forget_deleted_ = may_forget_deleted;
  if (text.empty()) return {};
  Schema next = schema_of_stage({.version = version(), .schema = schema_}, TH_TRY(parse_schema(text)), level_);
  if (next != std::exchange(schema_, next)) planned_ = text;
  return {};
}

RemoteTable RemoteTable::stage(TableId id, const std::string& mirror) const {
  RemoteTable stage = *this;
  stage.id_ = id;
  stage.mirror_ = stage.writer_ = mirror;
  stage.is_closed_ = false;
  stage.stage_id_.reset();
  stage.stored_columns_ = static_cast<std::uint32_t>(schema_.columns.size());
  if (!std::exchange(stage.planned_, {}).empty()) stage.version_ = std::to_string(version() + 1);
  return stage;
}

Result<> RemoteTable::read_again(Client& client) {
  RemoteTable now = TH_TRY(open(client, name_));
  if (now.id_ != id_) return fail(Code::not_found, "unknown_table", "table {} has been dropped", name_);
  now.writer_ = writer_;
  *this = std::move(now);
  return {};
}

std::uint64_t RemoteTable::version() const {
  std::uint64_t version = 0;
  return absl::SimpleAtoi(version_.value_or("0"), &version) ? version : 0;
}

HttpRequest RemoteTable::request(const char* method, std::string_view path) const {
  HttpRequest request{method, fmt::format("/v1/tables/{}/{}", url_escape(name_), path)};
  if (id_) request.headers.emplace_back("tallyhost-table-id", std::to_string(id_.value));
  if (version_) request.headers.emplace_back("tallyhost-table-version", *version_);
  request.headers.emplace_back(kLossesHeader, std::to_string(losses_));
  if (!writer_.empty()) request.headers.emplace_back(kWriterHeader, std::to_string(hash_of_source_name(writer_)));
  if (erased_ == ErasedRows::stay_out) request.headers.emplace_back(kUnaskedCopyHeader, "1");
  return request;
}

HttpRequest RemoteTable::post(std::string_view path, const char* content_type, Bytes body) const {
  HttpRequest post = request("POST", path);
  post.headers.emplace_back("content-type", content_type);
  post.body = std::move(body);
  return post;
}

Result<> RemoteTable::set_mirror(Client& client, const std::string& source) {
  TH_TRY(client.change(request("PUT", "mirror?source=" + url_escape(source)), kPatience));
  mirror_ = writer_ = source;
  return {};
}

Result<> RemoteTable::end_mirror(Client& client, const std::string& source) {
  TH_TRY(client.change(request("DELETE", "mirror?source=" + url_escape(source)), kPatience));
  if (mirror_ == source) mirror_ = writer_ = "";
  return {};
}

Result<> RemoteTable::reopen(Client& client) const { return client.change(request("POST", "reopen"), kPatience); }

template <class Answer>
Result<Answer> RemoteTable::ask(Client& client, std::string_view path, Bytes request, Duration patience) const {
  return decode_answer<Answer>(
      TH_TRY(client.send_retrying(post(path, "application/octet-stream", std::move(request)), patience)));
}

Result<bool> RemoteTable::has_rows(Client& client) const { return TH_TRY(count_rows(client, 1)) > 0; }

Result<std::uint64_t> RemoteTable::count_rows(Client& client, std::uint64_t enough) const {
  std::uint64_t rows = 0;
  SweepSource request;
  request.counts_all.set(kLevel, true);
  for (std::optional next = PartitionId(0); next && rows < enough;) {
    request.partition = *next;
    const Swept swept = TH_TRY(ask<Swept>(client, "sweeps", encode(request)));
    rows += swept.rows;
    next = swept.next;
  }
  return rows;
}

Result<std::uint64_t> RemoteTable::draw_turn(Client& client, bool raises) const {
  return ask<std::uint64_t>(client, "turns", encode(TurnRequest{raises}));
}

// A follower never gives up, but says what it waits for once a write's deadline has passed.
Result<ChangesOutcome> RemoteTable::apply(Client& client, const FeedRequest& request) const {
  return ask<ChangesOutcome>(client, "changes", encode(request), /*patience=*/35s);
}

Result<bool> RemoteTable::is_ahead_of(Client& client, const SourceRecord& source) const {
  FeedState state = source.feed.value_or(FeedState());
  FeedRequest request{{hash_of_source_name(source.name), source.ticket, {.era = state.era}}, stored_columns_};
  request.cut_step.set(level_, CutStep::ask);
  if (state.positions.empty() || request.cut_step.is_left_out()) return false;
  const std::vector<FeedPosition> applied = *TH_TRY(apply(client, request)).applied;
  state.positions.resize(applied.size());
  return !std::ranges::equal(applied, state.positions, std::less_equal());
}

TakeFeed RemoteTable::next_take(const std::string& source, SourceTicket last) const {
  const std::int64_t now_us = absl::ToUnixMicros(absl::Now());
  return {source, {last.id, std::max<std::uint64_t>(last.generation + 1, losses_ != 0 ? now_us : 0)}, now_us};
}

Result<> RemoteTable::fence_feed(Client& client, SourceRecord& source) const {
  const SourceRecords taken = TH_TRY(use(client, next_take(source.name, source.ticket)));
  if (taken.size() != 1) return not_from_a_node();
  source = taken.front();
  const FeedState state = source.feed.value_or(FeedState());
  if (state.positions.empty()) return {};  // They are saved before any batch is stored.
  // Release 0.8.0 began an era with each copy, and a rescue may have left some partitions in a later one.
  const std::uint64_t era = state.era > 0 && losses_ != 0 ? absl::ToUnixMicros(absl::Now()) : state.era;
  FeedRequest request{{hash_of_source_name(source.name), source.ticket, {.era = era}}, stored_columns_};
  request.copy_step.set(level_, CopyStep::end);
  const Result<ChangesOutcome> fenced = apply(client, request);
  // After a rescue, a partition may be ahead of the record. It then refuses the record's followers already.
  return fenced || fenced.error().reason == kSourceFenced ? Result<>() : std::unexpected(fenced.error());
}

Result<SourceRecords> RemoteTable::use(Client& client, const SourceRequest& request) const {
  return ask<SourceRecords>(client, "sources", encode(request));
}

Result<SourceRecords> RemoteTable::find_sources(Client& client, std::span<const std::string> names,
                                                std::span<const std::uint64_t> first_rows) const {
  SourceRecords found;
  while (!names.empty() || !first_rows.empty())
    std::ranges::move(TH_TRY(use(client, FindSources{take_some(names), take_some(first_rows)})),
                      std::back_inserter(found));
  return found;
}

Result<SourceRecords> RemoteTable::all_sources(Client& client) const {
  SourceRecords all;
  for (ListSources list;;) {
    const SourceRecords page = TH_TRY(use(client, list));
    all.insert(all.end(), page.begin(), page.end());
    if (page.size() < ListSources::kPage) return all;
    list.from_hash = hash_of_source_name(page.back().name) + 1;
  }
}

Result<> RemoteTable::change_sources(Client& client, std::span<const SourceChange> changes) const {
  if (changes.empty()) return {};
  const Settling settling;
  while (!changes.empty()) std::ignore = TH_TRY(use(client, ChangeSources{take_some(changes)}));
  return {};
}

Result<> RemoteTable::advance(Client& client, const SourceRecord& source, std::uint64_t position) const {
  std::ignore = TH_TRY(use(client, AdvanceSource{hash_of_source_name(source.name), source.ticket, position}));
  return {};
}

// Releases up to 0.8.0 stayed below the leap.
SourceTicket RemoteTable::next_ticket(SourceTicket last) const {
  constexpr std::uint64_t kLeap = std::uint64_t{1} << 61U;
  return {last.id,
          std::max<std::uint64_t>(last.generation + 1, losses_ != 0 ? kLeap + absl::ToUnixMicros(absl::Now()) : 0)};
}

Result<> RemoteTable::delete_earlier_versions(Client& client, const SourceRecord& source) const {
  std::vector<SourceTicket> replaced = source.facts->replaced;
  if (losses_ == 0) replaced.erase(replaced.begin(), replaced.end() - (source.is_correcting() ? 1 : 0));
  if (replaced.empty()) return {};
  // --resend may have given such rows to another file.
  for (const SourceRecord& other : TH_TRY(all_sources(client)))
    std::erase_if(replaced, [&](SourceTicket ticket) { return !other.copy_of && other.ticket.id == ticket.id; });
  for (const SourceTicket ticket : replaced)
    std::ignore = TH_TRY(delete_rows_of(client, {.ticket = next_ticket(ticket)}));
  return {};
}

Result<> RemoteTable::begin_deletion(Client& client, SourceRecord& source) const {
  TH_TRY(delete_earlier_versions(client, source));
  if (source.deleting && *source.losses == losses_) return {};
  const SourceRecord before = source;
  source.deleting = true;
  source.ticket = next_ticket(source.ticket);
  source.losses.set(kLevel, losses_);
  return change_sources(client, std::array{SourceChange{before, source}});
}

Result<> RemoteTable::forget(Client& client, SourceRecord source) {
  if (source.feed) {
    TH_TRY(fence_feed(client, source));
    // That also voids the source's first copy.
    if (mirror_ == source.name || (mirror_.empty() && stage_id_)) TH_TRY(end_mirror(client, source.name));
  }
  return change_sources(client, std::array{SourceChange{.expected = source}});
}

Result<std::uint64_t> RemoteTable::count_rows_of(Client& client, const SourceRecord& source) const {
  return sweep(client, {source.ticket});
}

Result<std::uint64_t> RemoteTable::delete_rows_of(Client& client, const SourceRecord& source) const {
  return sweep(client, {.ticket = source.ticket, .deletes = true});
}

Result<bool> RemoteTable::has_erased_rows(Client& client) const {
  SweepSource request;
  request.asks_erased.set(level_, true);
  return *request.asks_erased && TH_TRY(sweep(client, request)) > 0;
}

Result<std::pair<std::set<std::uint64_t>, std::uint64_t>> RemoteTable::find_strays(Client& client,
                                                                                   Strays strays) const {
  SweepSource request;
  request.strays.set(kPinningLevel, std::move(strays));
  std::vector<EqualRow> found;
  const std::uint64_t sought = TH_TRY(sweep(client, std::move(request), &found));
  std::set<std::uint64_t> positions;
  for (const EqualRow& row : found) positions.insert(row.sought.position);
  return std::pair(std::move(positions), sought);
}

Result<std::vector<EqualRow>> RemoteTable::find_equal_rows(Client& client, const std::set<SoughtRow>& sought) const {
  const std::vector sorted(sought.begin(), sought.end());
  std::vector<EqualRow> equal;
  for (std::span rest(sorted); !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kMostSoughtRows));
    SweepSource request;
    request.sought.set(kLevel, std::vector(some.begin(), some.end()));
    std::ignore = TH_TRY(sweep(client, std::move(request), &equal));
    rest = rest.subspan(some.size());
  }
  return equal;
}

Result<std::uint64_t> RemoteTable::sweep(Client& client, SweepSource request, std::vector<EqualRow>* equal) const {
  std::uint64_t rows = 0;
  for (std::optional next = PartitionId(0); next;) {
    request.partition = *next;
    const Swept swept = TH_TRY(ask<Swept>(client, "sweeps", encode(request)));
    rows += swept.rows;
    if (equal != nullptr) equal->insert(equal->end(), swept.equal->begin(), swept.equal->end());
    next = swept.next;
  }
  return rows;
}

Result<std::string> read_schema_file(const std::string& path) {
  constexpr std::size_t kEnoughBytes = 1_MiB;  // parse_schema() refuses less.
  if (path.empty()) return {};
  const Result<Input> input = open_input(path, nullptr);
  const Result<Bytes> text = input ? input->text->read(kEnoughBytes) : std::unexpected(input.error());
  const Result<Schema> schema = text ? parse_schema(*text) : std::unexpected(text.error());
  return schema ? text : explain(path, false, schema.error());
}

}  // namespace th::load
