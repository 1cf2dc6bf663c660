#include "cli/follow/late_file.h"

namespace th::follow {

Result<Applied> find_applied(const load::NamedFile& named) {
  if (!named.earlier) return Applied();
  const std::uint64_t begun = TH_TRY(match_of(named.file, *named.earlier)).same_text_rows;
  return Applied{std::min(begun, named.earlier->position), begun, named.earlier->origin->modified_ns,
                 begun == 0 ? named.earlier->rows : 0};
}

Result<> check_gone_rows(const load::CheckedFile& late, std::string_view newer, const Applied& rows) {
  // The times of files are coarse. Within one tick, a renamed log has all its rows, and an early copy has fewer.
  if (rows.gone == 0 || std::pair(rows.written_ns, rows.gone) <= std::pair(late.snapshot().modified_ns(), late.rows()))
    return {};
  return fail(Code::conflict, "ambiguous_source",
              "{}: it is older than rows that were loaded from {}, which no longer has them, and it may replace them. "
              "If its rows were loaded under another name, move it out of the folder, and write logs under names that "
              "they keep. If its rows should win, `touch` it",
              late.path(), newer);
}

Result<> check_late_rows(const load::RemoteTable& table, const load::CheckedFile& late, const load::CheckedFile& newer,
                         const RowClash& rows) {
  RowHasher hasher(table.schema(), kMaxColumns);
  std::vector<std::uint64_t> keys;
  TH_TRY(
      late.visit(rows.late.after, rows.late.through, [&](const ReadRow& row) { keys.push_back(hasher.hash_of(row)); }));
  std::ranges::sort(keys);
  std::uint64_t undone = 0;
  TH_TRY(newer.visit(rows.newer.after, rows.newer.through, [&](const ReadRow& row) {
    if (std::ranges::binary_search(keys, hasher.hash_of(row))) ++undone;
  }));
  if (undone == 0) return {};
  return fail(Code::conflict, "ambiguous_source",
              "{0}: it is older than {1}, which is loaded, and would replace {2} of that file's rows. If it was loaded "
              "under another name, run `tallyhost source rename {3} OLD_NAME {4}`. If its rows should win, `touch` it. "
              "Otherwise move it out of the folder, and `tallyhost load --on-conflict=skip` adds its other rows",
              late.path(), newer.path(), undone, table.name(), load::shell_word(late.path()));
}

}  // namespace th::follow
