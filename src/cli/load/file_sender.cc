#include "cli/load/file_sender.h"

#include <absl/time/clock.h>

#include "cli/load/correction.h"
#include "cli/load/progress.h"

namespace th::load {
namespace {

// Pieces are acknowledged in any order, and a position has no gap before it. Safe from any thread.
class Position {
 public:
  explicit Position(std::uint64_t start) : position_(start) {}

  // The new position, if this piece has moved it.
  std::optional<std::uint64_t> acknowledge(std::uint64_t after, std::uint64_t through) {
    const std::scoped_lock lock(mutex_);
    const std::uint64_t before = position_;
    ahead_[after] = through;
    while (!ahead_.empty() && ahead_.begin()->first <= position_) position_ = ahead_.extract(ahead_.begin()).mapped();
    return position_ > before ? std::optional(position_) : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::uint64_t position_;
  std::map<std::uint64_t, std::uint64_t> ahead_;
};

// Whether the file's pieces name their places in this source.
bool is_placed(const Sending& sending, const SourceRecord& source) {
  return source.numbers_rows() || sending.resumes_all || sending.only_adds;
}

std::uint64_t passed_rows(const Sending& sending, const CheckedFile& file, const std::optional<SourceRecord>& source) {
  return sending.on_conflict && source && is_placed(sending, *source) ? std::min(source->position, file.rows()) : 0;
}

// Input without a name has no record that could give out turns. Its repeat is known by its first key, and is later by
// the clock. Either may be wrong, which does no harm, as a command that is alive sends a refused piece again.
SourceTicket turn_without_a_record(const CheckedFile& file) {
  constexpr std::uint64_t kIds = 1024;  // Bounds the partitions' notes. They are even, unlike those of records.
  return {2 * (1 + file.first_row(kMaxColumns) % kIds), static_cast<std::uint64_t>(absl::ToUnixMicros(absl::Now()))};
}

// Gets rid of the last version of an edited file.
Result<Correction> end_last_version(const RemoteTable& table, const Sending& sending, const CheckedFile& file,
                                    const SourceRecord& source) {
  Client client = TH_TRY(Client::open(sending.client));
  client.outlast_restarts();
  if (!can_correct(file, source)) {
    TH_TRY(table.delete_earlier_versions(client, source));
    return {};
  }
  const Correction done = TH_TRY(correct(client, table, file, source));
  if (done.position > 0) print_note(fmt::format("{}: {} earlier rows deleted", source.name, done.deleted));
  return done;
}

// If the uploader has failed, its error is the one to report.
Result<> send_file(const RemoteTable& table, const Sending& sending, const CheckedFile& file,
                   const std::optional<SourceRecord>& source, double rows_of_all, Uploader& uploader) {
  const bool needs_own_turn = !source && sending.on_conflict && !sending.only_adds && !file.numbered() &&
                              file.rows() > 0 && table.level() != kFirstLevel;
  const std::uint64_t passed = passed_rows(sending, file, source);
  const auto position = std::make_shared<Position>(passed);
  const Turns turns = source && !source->turn.is_left_out() ? Turns{source->turn->ticket} : sending.turns;
  std::uint64_t unsent = file.rows();
  const Result<> sent = file.send(passed, [&](CheckedFile::Part part) -> Result<> {
    unsent = std::min(unsent, part.after);
    Upload upload{.file = file.path(),
                  .parquet = file.parquet(),
                  .share = static_cast<double>(part.through - std::max(part.after, passed)) / rows_of_all};
    part.query.erase("source");
    if (sending.on_conflict) part.query["on_conflict"] = *sending.on_conflict;
    if (!turns.empty()) part.query["turns"] = spell_turns(turns);
    if (source && is_placed(sending, *source)) {
      part.query["place"] = spell_place({hash_of_source_name(source->name), source->ticket, part.after});
      if (sending.on_conflict) {
        upload.then = [&table, record = *source, position, after = part.after, through = part.through](Client& client) {
          const std::optional<std::uint64_t> moved = position->acknowledge(after, through);
          return moved ? table.advance(client, record, *moved) : Result<>();
        };
      }
    }
    upload.request = table.post(fmt::format("{}?{}", sending.on_conflict ? "rows" : "deletions", as_query(part.query)),
                                file.format() == Format::csv ? "text/csv" : "application/json", std::move(part.body));
    if (needs_own_turn) {
      upload.target_if_fenced = upload.request.target;
      upload.request.target += "&turns=" + spell_turns({turn_without_a_record(file)});
    }
    if (uploader.add(std::move(upload))) return {};
    return fail(Code::failed, "stopped", "an earlier piece was not stored");
  });
  uploader.count_duplicates(std::min(unsent, passed));
  return sent;
}

// The node's advice is for one body. This keeps only what is right for the whole load.
std::unexpected<Error> explain(Failure failure) {
  std::string& detail = failure.error.detail;
  if (const std::size_t advice = detail.rfind("Set on_conflict="); failure.overtaken && advice != std::string::npos) {
    detail.replace(advice, std::string::npos,
                   "Later rows were sent meanwhile, so if the input repeats a key, the stored row may not be its "
                   "first. Set on_conflict=replace to keep the last, or skip conflicts in a load into a new table");
  }
  return load::explain(failure.file, failure.parquet, std::move(failure.error));
}

}  // namespace

Sent send_files(const RemoteTable& table, const Sending& sending, std::span<const NamedFile> files,
                std::span<const std::optional<SourceRecord>> sources) {
  std::vector<Client> clients;
  while (clients.size() < sending.jobs) {
    Result<Client> client = Client::open(sending.client, clients.size());
    if (!client) return {.outcome = std::unexpected(client.error())};
    clients.push_back(*std::move(client));
  }
  double rows_of_all = 0;
  for (std::size_t at = 0; at < files.size(); ++at)
    rows_of_all += static_cast<double>(files[at].file.rows() - passed_rows(sending, files[at].file, sources[at]));

  Uploader uploader(std::move(clients), sending.on_conflict ? "inserted" : "deleted");
  const ProgressBar bar([&uploader] {
    const Totals totals = uploader.totals();
    Progress progress{.share = totals.share};
    for (const auto& [name, count] : totals.counts) progress.rows += count;
    return progress;
  });
  Result<> sent;
  std::uint64_t corrected_rows = 0;
  const auto send = [&](const CheckedFile& file, std::optional<SourceRecord> source) -> Result<> {
    if (sending.on_conflict && source && source->is_correcting()) {
      const Correction done = TH_TRY(end_last_version(table, sending, file, *source));
      source->position = done.position;
      corrected_rows += done.inserted;
    }
    return send_file(table, sending, file, source, rows_of_all, uploader);
  };
  for (std::size_t at = 0; at < files.size() && sent; ++at) sent = send(files[at].file, sources[at]);
  if (std::optional<Failure> failure = uploader.finish()) sent = explain(*std::move(failure));
  uploader.count_as_inserted(corrected_rows);
  return {uploader.totals(), std::move(sent)};
}

}  // namespace th::load
