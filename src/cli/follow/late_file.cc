#include "cli/follow/late_file.h"

namespace th::follow {

Result<std::vector<Applied>> find_applied(std::span<const load::NamedFile> files) {
  std::vector<Applied> applied;
  for (const load::NamedFile& named : files)
    applied.push_back({TH_TRY(rows_known(named)), named.earlier ? named.earlier->origin->modified_ns : 0});
  return applied;
}

Result<> check_late_rows(const Schema& schema, FileRows late, FileRows newer) {
  RowHasher hasher(schema, kMaxColumns);
  std::vector<std::uint64_t> keys;
  TH_TRY(late.file.visit(late.after, late.through, [&](const ReadRow& row) { keys.push_back(hasher.hash_of(row)); }));
  std::ranges::sort(keys);
  std::uint64_t undone = 0;
  TH_TRY(newer.file.visit(newer.after, newer.through, [&](const ReadRow& row) {
    if (std::ranges::binary_search(keys, hasher.hash_of(row))) ++undone;
  }));
  if (undone == 0) return {};
  return fail(
      Code::conflict, "ambiguous_source",
      "{}: it is older than {}, which is loaded, and would replace {} of that file's rows. If it should, `touch` "
      "it. Otherwise move it out of the folder, and `tallyhost load --on-conflict=skip` adds its other rows",
      late.file.path(), newer.file.path(), undone);
}

}  // namespace th::follow
