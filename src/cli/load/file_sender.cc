#include "cli/load/file_sender.h"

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

// If the uploader has failed, its error is the one to report.
Result<> send_file(const RemoteTable& table, const Sending& sending, const OpenFile& open, double rows_of_all,
                   Turn& turn, Uploader& uploader) {
  const CheckedFile& file = *open.file;
  const std::optional<SourceRecord>& source = open.source;
  const bool is_placed = source && (source->numbers_rows() || sending.resumes_keys);
  const auto position = std::make_shared<Position>(open.passed_rows);
  std::uint64_t unsent = file.rows();
  const Result<> sent = file.send(open.passed_rows, [&](CheckedFile::Part part) -> Result<> {
    unsent = std::min(unsent, part.after);
    Upload upload{.file = file.path(),
                  .parquet = file.parquet(),
                  .turn = file.numbered() ? nullptr : &turn,
                  .share = static_cast<double>(part.through - std::max(part.after, open.passed_rows)) / rows_of_all};
    part.query.erase("source");
    if (sending.on_conflict) part.query["on_conflict"] = *sending.on_conflict;
    if (is_placed) part.query["place"] = spell_place({hash_of_source_name(source->name), source->ticket, part.after});
    if (source && !is_placed) part.query[kRecordOption] = spell_record(*source);
    if (is_placed && sending.on_conflict) {
      upload.then = [&table, &source, position, after = part.after, through = part.through](Client& client) {
        const std::optional<std::uint64_t> moved = position->acknowledge(after, through);
        return moved ? table.advance(client, source.value(), *moved) : Result<>();
      };
    }
    upload.request = table.post(fmt::format("{}?{}", sending.on_conflict ? "rows" : "deletions", as_query(part.query)),
                                file.format() == Format::csv ? "text/csv" : "application/json", std::move(part.body));
    if (uploader.add(std::move(upload))) return {};
    return fail(Code::failed, "stopped", "an earlier piece was not stored");
  });
  uploader.count_duplicates(std::min(unsent, open.passed_rows));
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

Sent send_files(const RemoteTable& table, const Sending& sending, std::span<const OpenFile> files) {
  std::vector<Client> clients;
  while (clients.size() < sending.jobs) {
    Result<Client> client = Client::open(sending.client, clients.size());
    if (!client) return {.outcome = std::unexpected(client.error())};
    clients.push_back(*std::move(client));
  }
  double rows_of_all = 0;
  for (const OpenFile& open : files) rows_of_all += static_cast<double>(open.file->rows() - open.passed_rows);

  Turn turn(table, std::ranges::any_of(files, &OpenFile::supersedes));
  Uploader uploader(std::move(clients), sending.on_conflict ? "inserted" : "deleted");
  const ProgressBar bar([&uploader] {
    const Totals totals = uploader.totals();
    Progress progress{.share = totals.share};
    for (const auto& [name, count] : totals.counts) progress.rows += count;
    return progress;
  });
  Result<> sent;
  for (std::size_t at = 0; at < files.size() && sent; ++at)
    sent = send_file(table, sending, files[at], rows_of_all, turn, uploader);
  if (std::optional<Failure> failure = uploader.finish()) sent = explain(*std::move(failure));
  return {uploader.totals(), std::move(sent)};
}

}  // namespace th::load
