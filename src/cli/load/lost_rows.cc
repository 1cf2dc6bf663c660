#include "cli/load/lost_rows.h"

namespace th::load {
namespace {

struct Gap {
  std::string name;
  std::uint64_t missing = 0;
  std::uint64_t sent = 0;      // They are among so many first rows,
  std::uint64_t position = 0;  // of which a load would pass over these.

  bool is_passed_over() const { return position >= sent; }
};

std::unexpected<Error> missing_rows(const Gap& gap) {
  const std::string other_way =
      gap.is_passed_over()
          ? "To go on without them, give --some-gone"
          : fmt::format(
                "Its load had not ended or its record was lost, so {}repeat your deletions afterwards",
                gap.position > 0 ? fmt::format("--some-gone leaves out only those up to row {}; ", gap.position) : "");
  return fail(Code::conflict, "ambiguous_source",
              "disks have been declared lost since the source {} was loaded, and {} of its rows are missing. To store "
              "them again, with any that were deleted or have expired, run `tallyhost load --resend`. {}. Nothing was "
              "stored",
              shell_word(gap.name), gap.missing, other_way);
}

Result<> find_numbered_gaps(Client& client, const RemoteTable& table, const SourcePlan& plan, std::vector<Gap>& gaps) {
  std::map<std::uint64_t, std::uint64_t> wanted_rows;
  for (const std::optional<SourceRecord>& source : plan.sources()) {
    if (source) wanted_rows[source->ticket.id] = source->rows;
  }
  for (const SourceRecord& source : plan.from_before_a_rescue()) {
    const std::uint64_t stored = source.adopted_rows + TH_TRY(table.count_rows_of(client, source));
    // More rows than the record knows of show that it has gone back.
    const std::uint64_t sent = stored > source.rows ? wanted_rows[source.ticket.id] : source.rows;
    if (stored < sent) gaps.push_back({source.name, sent - stored, sent, source.position});
  }
  return {};
}

// By each file's place, how many rows with keys were sent before the last rescue, if its record no longer says that.
Result<std::map<std::size_t, std::uint64_t>> find_unrecorded(Client& client, const RemoteTable& table,
                                                             std::span<const NamedFile> files,
                                                             std::span<const std::optional<SourceRecord>> sources) {
  std::map<std::uint64_t, std::size_t> places;
  std::vector<std::uint64_t> keys;
  for (std::size_t at = 0; at < files.size(); ++at) {
    const std::optional<SourceRecord>& source = sources[at];
    const std::optional<SourceRecord>& earlier = files[at].earlier;
    if (!source || source->numbers_rows() || (earlier && earlier->ticket.has_seen(table.rescues()))) continue;
    places[keys.emplace_back(SourceTrace::of(*source).key)] = at;
  }
  std::map<std::size_t, std::uint64_t> sent;
  for (const SourceTrace& trace : TH_TRY(table.find_traces(client, keys))) {
    if (!places.contains(trace.key)) return not_from_a_node();
    const std::size_t at = places[trace.key];
    const SourceRecord earlier = files[at].earlier.value_or(SourceRecord());
    const bool is_recorded = trace.generation == earlier.ticket.generation && trace.rows <= earlier.rows;
    if (is_recorded || SourceTicket{0, trace.generation}.has_seen(table.rescues())) continue;
    sent[at] = std::max(sent[at], std::min(trace.rows, files[at].file.rows()));
  }
  return sent;
}

Result<> find_keyed_gaps(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                         const Choices& choices, const SourcePlan& plan, std::vector<Gap>& gaps) {
  const std::vector<std::optional<SourceRecord>> sources = plan.sources();
  std::map<std::size_t, std::uint64_t> sent = TH_TRY(find_unrecorded(client, table, files, sources));
  // A follower replaces rows, so it could undo changes even if no key is missing.
  if (choices.follows && !sent.empty()) {
    return refuse(files[sent.begin()->first],
                  "nodes have been declared lost, and with them the record of how far it was loaded. To send its rows "
                  "again, with any that were deleted, run `tallyhost load --resend --on-conflict=replace` on the "
                  "folder's files, oldest first");
  }
  std::map<const CheckedFile*, std::uint64_t> recorded;
  for (const auto& [file, rows] : plan.keyed_before_a_rescue()) recorded[file] = rows;
  std::vector<FileStart> starts;
  std::vector<std::uint64_t> positions;
  for (std::size_t at = 0; at < files.size(); ++at) {
    const std::uint64_t rows = std::max(sent[at], recorded[&files[at].file]);
    if (rows == 0) continue;
    starts.push_back({&files[at].file, rows});
    positions.push_back(sources[at].value_or(SourceRecord()).position);
  }
  Result<std::vector<UnstoredRows>> unstored = find_unstored(client, table, starts);
  if (!unstored) {
    unstored.error().detail +=
        ". After declare-lost, the table is read to find missing rows, unless you give --resend or --some-gone";
    return std::unexpected(unstored.error());
  }
  for (std::size_t at = 0; at < starts.size(); ++at) {
    if (const std::uint64_t missing = (*unstored)[at].count)
      gaps.push_back({starts[at].file->path(), missing, starts[at].rows, positions[at]});
  }
  return {};
}

}  // namespace

Result<> check_lost_rows(Client& client, const RemoteTable& table, std::span<const NamedFile> files,
                         const Choices& choices, const SourcePlan& plan) {
  if (table.rescues() == 0) return {};
  std::vector<Gap> gaps;
  TH_TRY(find_numbered_gaps(client, table, plan, gaps));
  if (choices.only_adds || choices.follows) TH_TRY(find_keyed_gaps(client, table, files, choices, plan, gaps));
  // --some-gone holds for all files, so it is offered only if it brings back no row of any.
  return gaps.empty() ? Result<>() : missing_rows(*std::ranges::min_element(gaps, {}, &Gap::is_passed_over));
}

}  // namespace th::load
