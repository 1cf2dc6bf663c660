#include "cli/load/delta_mirror.h"

#include <absl/strings/numbers.h>

#include "cli/load/delta_erasures.h"
#include "cli/load/places.h"
#include "cli/load/progress.h"
#include "cli/load/replacement.h"
#include "cli/printing.h"
#include "ingest/sources/column_changes.h"
#include "rows/column/history.h"

namespace th::load {
namespace {

constexpr const char* kColumnsOption = "delta_columns";

std::string position_name(const std::string& root) { return root + "/_delta_log"; }

// See docs/internals/formats/sources.md.
SourceRecord record_of(const std::string& root, const DeltaPosition& position, const Loading& loading,
                       const RemoteTable& table) {
  const Schema& schema = table.schema();
  SourceRecord record{.name = position_name(root),
                      .options = loading.reading.file.recorded(),
                      .columns = static_cast<std::uint32_t>(schema.columns.size())};
  record.options[kDeltaOption] = position.table_id;
  record.options["delta_version"] = std::to_string(position.version);
  record.options["delta_commit"] = std::to_string(position.commit_hash);
  if (position.base) record.options["delta_base"] = std::to_string(*position.base);
  if (loading.reading.file.folders != "ignore") record.options.erase("folders");
  if (table.level() >= kPinningLevel) record.options[kColumnsOption] = std::to_string(last_change(schema));
  if (loading.reading.sifts) record.options["rejects"] = "true";
  return record;
}

std::optional<DeltaPosition> position_in(const SourceRecord& record) {
  const auto number = [&record](const char* name) -> std::optional<std::uint64_t> {
    std::uint64_t value = 0;
    if (!record.options.contains(name) || !absl::SimpleAtoi(record.options.at(name), &value)) return std::nullopt;
    return value;
  };
  const std::optional<std::uint64_t> version = number("delta_version");
  if (!version || !record.options.contains(kDeltaOption)) return std::nullopt;
  return DeltaPosition{record.options.at(kDeltaOption), *version, number("delta_commit").value_or(0),
                       number("delta_base")};
}

Result<std::uint64_t> hash_of_commit(const std::string& root, std::uint64_t version) {
  return TH_TRY(DeltaCommit::read(root, version)).value_or(DeltaCommit()).hash;
}

// Notes what the commits since the position have done, and gives the files that they have appended.
Result<DeltaFiles> read_commits(const DeltaSnapshot& snapshot, const DeltaPosition& held, DeltaFacts& facts) {
  DeltaFiles appended;
  facts.held_commit_hash = TH_TRY(hash_of_commit(snapshot.root, held.version));
  facts.only_appended = true;
  for (std::uint64_t version = snapshot.version; version > held.base.value_or(held.version); --version) {
    std::optional<DeltaCommit> commit = TH_TRY(DeltaCommit::read(snapshot.root, version));
    facts.only_appended = facts.only_appended && commit && !commit->deletes;
    facts.lacks_commits = !commit;
    if (!commit) break;
    facts.was_restored = facts.was_restored || commit->restores;
    if (facts.only_appended) appended.merge(commit->appended);
  }
  for (const auto& [name, partition] : appended) {
    facts.only_appended =
        facts.only_appended && (snapshot.files.contains(name) || TH_TRY(is_there(snapshot.root + "/" + name)));
  }
  return appended;
}

// Notes whether all loaded files are live, and gives the live ones that have rows to send.
Result<DeltaFiles> read_records(Client& client, const RemoteTable& table, const DeltaSnapshot& snapshot,
                                DeltaFacts& facts) {
  std::map<std::string, bool> is_finished;
  bool has_deleted_one = false;
  for (const SourceRecord& record : TH_TRY(table.all_sources(client))) {
    if (!record.feed && record.rows > 0) is_finished[record.name] = record.position == record.rows;
    has_deleted_one = has_deleted_one || (record.rows > 0 && record.deleting);
  }
  DeltaFiles unsent;
  for (const auto& [name, partition] : snapshot.files) {
    const std::optional<std::string> source = name_of({}, snapshot.root + "/" + name);
    const auto loaded = source ? is_finished.extract(*source) : decltype(is_finished)::node_type();
    if (!loaded || !loaded.mapped()) unsent[name] = partition;
  }
  facts.loaded_are_live = is_finished.empty() && !has_deleted_one;
  return unsent;
}

// A delete from before level 4 has left no mark. The number of rows shows it, unless they expire.
Result<bool> lacks_numbered_rows(Client& client, const RemoteTable& table) {
  if (!numbering_columns(table.schema())) return false;
  if (TH_TRY(table.has_erased_rows(client))) return true;
  if (table.schema().retention_s > 0) return false;
  std::uint64_t loaded = 0;
  for (const SourceRecord& record : TH_TRY(table.all_sources(client)))
    loaded += record.numbers_rows() ? record.position : 0;
  return TH_TRY(table.count_rows(client, loaded)) < loaded;
}

constexpr std::string_view kNoOrder =
    "The rows of a Delta table have no order, so only a table with version_by chooses between those of one key";

// The outcome must not depend on the order of the files, or a new copy could differ from the appends.
Result<> settle_choices(const Schema& schema, Loading& loading) {
  const std::string on_conflict = schema.version_by && !numbering_columns(schema) ? "replace" : "reject";
  if (loading.choices.on_conflict != "reject" && loading.choices.on_conflict != on_conflict)
    return fail(Code::bad_request, "bad_option", "leave --on-conflict out. {}", kNoOrder);
  if (loading.choices.resend || loading.reading.file.read.contains("source"))
    return fail(Code::bad_request, "usage", "--resend and --source are not for a Delta table");
  loading.choices = {.on_conflict = on_conflict, .alike_is_other = true};
  return {};
}

}  // namespace

Result<> check_no_other_mirror(const RemoteTable& table, const std::string& source) {
  if (table.mirror().empty() || table.mirror() == source) return {};
  return fail(Code::conflict, kMirror,
              "table {} is the mirror of {}, and not of {}. Run the command of that one with --end", table.name(),
              printable(table.mirror()), printable(source));
}

Result<DeltaUpdate> DeltaUpdate::plan(Client& client, const RemoteTable& table, const std::string& root,
                                      Loading loading, bool copy_again) {
  TH_TRY(settle_choices(table.schema(), loading));
  TH_TRY(check_no_other_mirror(table, mirror_name(root)));
  // The position comes first, or another load could take it beyond the snapshot.
  SourceRecords found = TH_TRY(table.find_sources(client, std::array{position_name(root)}));
  if (copy_again || table.mirror().empty()) found.clear();
  DeltaSnapshot snapshot = TH_TRY(DeltaSnapshot::read(root));
  DeltaFacts facts{.copy_again = copy_again,
                   .held = found.empty() ? std::nullopt : position_in(found.front()),
                   .is_closed = table.is_closed(),
                   .table_id = snapshot.table_id,
                   .version = snapshot.version};
  DeltaFiles files;
  if (const std::optional<DeltaPosition> held = facts.held) {
    SourceRecord alike = record_of(root, *held, loading, table);
    // A record of an earlier level gains it without a copy, which would bring back the rows that were deleted then.
    if (!found.front().options.contains(kColumnsOption)) alike.options.erase(kColumnsOption);
    facts.reads_alike =
        give_same_values(alike.options, found.front().options) && alike.columns == found.front().columns;
    files = TH_TRY(read_commits(snapshot, *held, facts));
    if (!facts.only_appended || !held->base) files = TH_TRY(read_records(client, table, snapshot, facts));
  } else {
    facts.has_rows = !copy_again && TH_TRY(table.has_rows(client));
  }
  if (facts.held && plan_delta(facts) == DeltaStep::copy)
    facts.lacks_numbered_rows = TH_TRY(lacks_numbered_rows(client, table));
  const Result<DeltaStep> step = plan_delta(facts);
  if (!step) return explain(root, false, step.error());

  DeltaUpdate update;
  update.root_ = root;
  update.step_ = *step;
  if (facts.held && update.is_copy()) {
    update.replaced_version_ = facts.held->version;
    for (const auto& [name, partition] : snapshot.files)
      if (!facts.only_appended && !files.contains(name)) update.loaded_paths_.insert(fmt::format("{}/{}", root, name));
  }
  if (*step == DeltaStep::copy && facts.lacks_commits)
    update.least_rows_ = TH_TRY(table.count_rows(client, UINT64_MAX));
  update.position_ = {snapshot.table_id, snapshot.version, TH_TRY(hash_of_commit(root, snapshot.version))};
  if (*step == DeltaStep::load_appended) update.position_.base = facts.held.value_or(DeltaPosition()).base;
  if (*step != DeltaStep::copy) {
    update.record_ = found.front();
    snapshot.files = std::move(files);
  }
  update.paths_ = read_as_delta(std::move(snapshot), loading.reading.file);
  update.loading_ = std::move(loading);
  return update;
}

Result<Totals> DeltaUpdate::apply(Client& client, RemoteTable table, const SeeFile& see) const {
  table.write_as(mirror_name(root_));
  table.set_erased_rows(replaced_version_ ? ErasedRows::stay_out : ErasedRows::come_back);
  std::vector<NamedFile> files = TH_TRY(check_files(client, table, loading_.reading, paths_));

  const SourceRecord begun = record_of(root_, position_, loading_, table);
  if (begun != record_) TH_TRY(table.change_sources(client, std::array{SourceChange{record_, begun}}));
  Totals totals = TH_TRY(send(client, table, files, see));
  if (TH_TRY(table.count_rows(client, least_rows_)) < least_rows_)
    return explain(root_, false, may_have_been_restored().error());
  if (replaced_version_) {
    std::erase_if(files, [&](const NamedFile& one) {
      return !totals.files_with_unstored_rows.contains(one.file.path()) || loaded_paths_.contains(one.file.path());
    });
    TH_TRY(check_left_out_rows(client, table, loading_.reading, *replaced_version_, files));
  }
  DeltaPosition whole = position_;
  whole.base = whole.version;
  const SourceRecord ended = record_of(root_, whole, loading_, table);
  const Result<> saved =
      ended == begun ? Result<>() : table.change_sources(client, std::array{SourceChange{begun, ended}});
  // A later load has taken over, and sends at least the same files.
  if (!saved && saved.error().reason != kSourceChanged) return std::unexpected(saved.error());
  return totals;
}

Result<Totals> DeltaUpdate::send(Client& client, const RemoteTable& table, std::span<NamedFile> files,
                                 const SeeFile& see) const {
  Loader loader(client, table, loading_);
  const std::vector<OpenFile> opened = TH_TRY(loader.open(files));
  for (std::size_t at = 0; see && at < files.size(); ++at) TH_TRY(see(files[at].file, opened[at].passed_rows));
  Sent sent = loader.send(opened);
  if (!sent.outcome) {
    std::string& detail = sent.outcome.error().detail;
    const std::size_t advice = std::min(detail.rfind("Later rows were sent"), detail.rfind("Set --on-conflict="));
    if (advice != std::string::npos) detail.replace(advice, std::string::npos, kNoOrder);
  }
  TH_TRY(sent.outcome);
  TH_TRY(check_ties(sent.totals));
  return sent.totals;
}

std::vector<std::string> read_as_delta(DeltaSnapshot snapshot, FileOptions& options) {
  std::vector<std::string> paths;
  paths.reserve(snapshot.files.size());
  for (const auto& [name, partition] : snapshot.files) paths.push_back(snapshot.root + "/" + name);
  if (options.folders.empty()) options.folders = "columns";
  options.delta = std::make_shared<const DeltaSnapshot>(std::move(snapshot));
  return paths;
}

Result<Totals> load_delta(Client& client, const RemoteTable& table, const std::string& root, const Loading& loading,
                          bool copy_again) {
  const DeltaUpdate update = TH_TRY(DeltaUpdate::plan(client, table, root, loading, copy_again));
  if (!update.is_copy()) return update.apply(client, table);
  Replacement stage = TH_TRY(Replacement::begin(client, table, mirror_name(root)));
  // Only now are other writers shut out. A second load may also have got further than this one's snapshot.
  const DeltaUpdate copy = TH_TRY(DeltaUpdate::plan(client, table, root, loading, copy_again));
  if (!copy.is_copy()) return fail(Code::conflict, kSourceChanged, "{} has changed meanwhile; load it again", root);
  Result<Totals> totals = copy.apply(client, stage.table());
  if (!totals) return std::unexpected(stage.explain(totals.error()));
  TH_TRY(stage.swap(client));
  return totals;
}

Result<> end_delta_mirror(Client& client, RemoteTable table, const std::string& root) {
  const SourceRecords records = TH_TRY(table.find_sources(client, std::array{mirror_name(root), position_name(root)}));
  TH_TRY(check_no_other_mirror(table, mirror_name(root)));
  if (!table.mirror().empty()) TH_TRY(table.end_mirror(client, mirror_name(root)));
  for (const SourceRecord& record : records) TH_TRY(table.forget(client, record));
  fmt::print("Table {} no longer mirrors {}. Its rows stay.\n", table.name(), printable(root));
  return {};
}

}  // namespace th::load
