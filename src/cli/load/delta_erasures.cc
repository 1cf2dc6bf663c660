#include "cli/load/delta_erasures.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "base/contains.h"
#include "cli/load/delta_mirror.h"
#include "ingest/formats/cell_text.h"
#include "ingest/formats/column_names.h"
#include "ingest/formats/row_numbers.h"

namespace th::load {
namespace {

constexpr std::uint64_t kRowsAtOnce = 10'000'000;  // About 150 MB. For more, the old files are read again.
constexpr std::size_t kQuestionBytes = 1_MiB;

// A column that the source has added, dropped or given another type changes no row.
std::vector<std::size_t> compared_columns(const Schema& schema, const DeltaSnapshot& before, const DeltaSnapshot& now) {
  std::vector<std::pair<std::string, std::string>> altered;
  std::ranges::set_symmetric_difference(before.column_types, now.column_types, std::back_inserter(altered));
  const ColumnNames names(schema);
  std::vector<std::size_t> compared;
  for (std::size_t at = 0; at < schema.columns.size(); ++at) {
    const auto is_this = [&](const auto& column) { return names.find(column.first) == at; };
    if (contains(schema.primary_key, schema.columns[at].id) || std::ranges::none_of(altered, is_this))
      compared.push_back(at);
  }
  return compared;
}

// Finds out whether the stage has left out any of some rows, by sending them again. That stores none.
class Question {
 public:
  Question(Client& client, const RemoteTable& stage) : client_(client), stage_(stage) {
    for (const Column& column : stage.schema().columns) names_.push_back(nlohmann::json(column.name).dump());
  }

  void add(const ReadRow& row, std::uint64_t position) {
    if (outcome_ != std::nullopt) return;
    std::string& line = lines_.emplace_back();
    for (std::size_t at = 0; const Column& column : stage_.schema().columns) {
      if (const Value& value = row.values[at++]; value != Value() && !column.is_hole())
        append_json(line += fmt::format("{}{}:", line.empty() ? '{' : ',', names_[at - 1]), column, value);
    }
    line += '}';
    positions_.push_back(position);
    size_bytes_ += line.size();
    if (size_bytes_ >= kQuestionBytes) outcome_ = ask();
  }

  // The position of the first such row.
  Result<std::optional<std::uint64_t>> finish() && { return outcome_ != std::nullopt ? std::move(outcome_) : ask(); }

 private:
  Result<bool> leaves_out(std::span<const std::string> lines) {
    const HttpRequest request = stage_.post("rows?on_conflict=skip", "application/json", absl::StrJoin(lines, "\n"));
    return TH_TRY(parse_answer(TH_TRY(client_.send_retrying(request, kPatience)), "inserted")).counts.contains("stale");
  }

  Result<std::optional<std::uint64_t>> ask() {
    const std::vector<std::string> lines = std::exchange(lines_, {});
    const std::vector<std::uint64_t> positions = std::exchange(positions_, {});
    size_bytes_ = 0;
    std::span rest(lines);
    if (rest.empty() || !TH_TRY(leaves_out(rest))) return std::nullopt;
    while (rest.size() > 1) {
      const std::span first = rest.first(rest.size() / 2);
      rest = TH_TRY(leaves_out(first)) ? first : rest.subspan(first.size());
    }
    return positions.at(rest.data() - lines.data());
  }

  Client& client_;
  const RemoteTable& stage_;
  std::vector<std::string> names_;
  std::vector<std::string> lines_;
  std::vector<std::uint64_t> positions_;
  std::size_t size_bytes_ = 0;
  Result<std::optional<std::uint64_t>> outcome_;
};

class Comparison {
 public:
  Comparison(Client& client, const RemoteTable& stage, const Reading& reading, std::uint64_t held_version)
      : client_(client), stage_(stage), now_(*reading.file.delta), old_reading_(reading), held_version_(held_version) {
    Result<DeltaSnapshot> before = DeltaSnapshot::read(now_.root, held_version);
    if (!before) unread_ = before.error();
    old_paths_ = read_as_delta(std::move(before).value_or(DeltaSnapshot()), old_reading_.file);
    compared_ = compared_columns(stage.schema(), *old_reading_.file.delta, now_);
    std::erase_if(old_paths_, [this](const std::string& path) { return has(now_, path); });
  }

  bool is_new(const CheckedFile& file) const {
    return held_version_ != now_.version && !has(*old_reading_.file.delta, file.path());
  }

  Result<> check(std::span<const CheckedFile* const> files) {
    absl::flat_hash_set<std::size_t> changed;
    for (const CheckedFile* const file : files)
      TH_TRY(file->visit(0, file->rows(), [&](const ReadRow& row) { changed.insert(hash_of(row)); }));
    for (auto path = old_paths_.begin(); path != old_paths_.end() && !changed.empty(); ++path) {
      const Result<CheckedFile> old = CheckedFile::check(stage_.schema(), old_reading_, *path);
      const auto forget = [&](const ReadRow& row) { changed.erase(hash_of(row)); };
      const Result<> read = old ? old->visit(0, old->rows(), forget) : std::unexpected(old.error());
      if (!read) unread_ = read.error();
    }
    for (const CheckedFile* const file : changed.empty() ? decltype(files)() : files) {
      Question question(client_, stage_);
      std::uint64_t position = 0;
      TH_TRY(file->visit(0, file->rows(), [&](const ReadRow& row) {
        ++position;
        if (changed.contains(hash_of(row))) question.add(row, position);
      }));
      if (const auto left_out = TH_TRY(std::move(question).finish())) return refusal(*file, *left_out);
    }
    return {};
  }

 private:
  bool has(const DeltaSnapshot& snapshot, const std::string& path) const {
    return snapshot.files.contains(path.substr(now_.root.size() + 1));
  }

  std::size_t hash_of(const ReadRow& row) const {
    std::size_t hash = 0;
    for (const std::size_t at : compared_) hash = absl::HashOf(hash, row.values[at]);
    return hash;
  }

  std::unexpected<Error> refusal(const CheckedFile& file, std::uint64_t position) const {
    if (unread_ && unread_->retryable()) return std::unexpected(*unread_);
    const std::string doubt = unread_ ? fmt::format("may have changed it since version {}, which cannot be read ({})",
                                                    held_version_, unread_->detail)
                                      : fmt::format("has changed it since version {}", held_version_);
    return fail(Code::conflict, "erased_rows",
                "{}: the key of its row {} was deleted here, and the Delta table {}. To keep that row out, delete it "
                "there too. To take all rows, also those that were deleted here, give --copy-again once. Nothing was "
                "stored",
                file.path(), position, doubt);
  }

  Client& client_;
  const RemoteTable& stage_;
  const DeltaSnapshot& now_;
  Reading old_reading_;
  const std::uint64_t held_version_;
  std::vector<std::string> old_paths_;  // Of the files that have been removed since.
  std::vector<std::size_t> compared_;
  std::optional<Error> unread_;
};

}  // namespace

// Versions say for themselves which row is a new one, and rows without a key are never left out.
Result<> check_left_out_rows(Client& client, const RemoteTable& stage, const Reading& reading,
                             std::uint64_t held_version, std::span<const NamedFile> files) {
  if (files.empty() || stage.schema().version_by || numbering_columns(stage.schema())) return {};
  Comparison comparison(client, stage, reading, held_version);
  std::vector<const CheckedFile*> some;
  std::uint64_t rows = 0;
  for (const NamedFile& named : files) {
    if (!comparison.is_new(named.file)) continue;
    some.push_back(&named.file);
    rows += named.file.rows();
    if (rows < kRowsAtOnce) continue;
    TH_TRY(comparison.check(std::exchange(some, {})));
    rows = 0;
  }
  return comparison.check(some);
}

}  // namespace th::load
