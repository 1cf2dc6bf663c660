#include "cli/follow/late_file.h"

#include <fstream>
#include <ranges>

namespace th::follow {
namespace {

Result<std::uint64_t> count_undone(const load::RemoteTable& table, const load::CheckedFile& late,
                                   const load::CheckedFile& newer, const RowClash& rows) {
  RowHasher hasher(table.schema(), kMaxColumns);
  std::vector<std::uint64_t> keys;
  TH_TRY(
      late.visit(rows.late.after, rows.late.through, [&](const ReadRow& row) { keys.push_back(hasher.hash_of(row)); }));
  std::ranges::sort(keys);
  std::uint64_t undone = 0;
  TH_TRY(newer.visit(rows.newer.after, rows.newer.through, [&](const ReadRow& row) {
    if (std::ranges::binary_search(keys, hasher.hash_of(row))) ++undone;
  }));
  return undone;
}

}  // namespace

Result<Applied> find_applied(const load::NamedFile& named) {
  if (!named.earlier) return Applied();
  const std::uint64_t begun = TH_TRY(match_of(named.file, *named.earlier)).same_text_rows;
  return Applied{std::min(begun, named.earlier->position), begun, named.earlier->origin->modified_ns,
                 begun == 0 ? named.earlier->rows : 0, named.earlier->first_row};
}

LateFile as_late(const load::CheckedFile& file) {
  return {file.snapshot().modified_ns(), file.rows(),
          [&file](std::uint64_t row) { return file.first_rows().contains(row); }};
}

std::unexpected<Error> is_too_late(const load::CheckedFile& late, std::string_view newer) {
  return fail(Code::conflict, "ambiguous_source",
              "{}: it is older than rows that were loaded from {}, which no longer has them, and it may replace them. "
              "If its rows were loaded under another name, move it out of the folder, and write logs under names that "
              "they keep. If its rows should win, `touch` it",
              late.path(), newer);
}

Result<> check_late_rows(const load::RemoteTable& table, const load::CheckedFile& late, const load::CheckedFile& newer,
                         const RowClash& rows) {
  const std::uint64_t undone = TH_TRY(count_undone(table, late, newer, rows));
  if (undone == 0) return {};
  return fail(Code::conflict, "ambiguous_source",
              "{0}: it is older than {1}, which is loaded, and would replace {2} of that file's rows. If it was loaded "
              "under another name, run `tallyhost source rename {3} OLD_NAME {4}`. If its rows should win, `touch` it. "
              "Otherwise move it out of the folder, and `tallyhost load --on-conflict=skip` adds its other rows",
              late.path(), newer.path(), undone, table.name(), load::shell_word(late.path()));
}

bool begins_with_file(const std::string& path, const load::CheckedFile& start) {
  using Reader = std::istreambuf_iterator<char>;
  std::ifstream whole(path, std::ios::binary);
  std::ifstream part(start.path(), std::ios::binary);
  const auto bytes = std::ranges::subrange(Reader(part), Reader()) | std::views::take(start.bytes().size_bytes);
  return std::ranges::mismatch(bytes.begin(), bytes.end(), Reader(whole), Reader()).in1 == bytes.end();
}

Result<> check_copied_rows(const load::RemoteTable& table, const load::CheckedFile& copy,
                           const load::CheckedFile& original, const RowClash& rows) {
  const std::uint64_t undone = TH_TRY(count_undone(table, copy, original, rows));
  if (undone == 0) return {};
  return fail(Code::conflict, "ambiguous_source",
              "{}: it may be a copy of the beginning of {}, and would put older values over {} of that file's later "
              "rows. If it is one, move it out of the folder, and write logs under names that they keep. If "
              "different files begin with the same rows, give --if-alike=other",
              copy.path(), original.path(), undone);
}

}  // namespace th::follow
