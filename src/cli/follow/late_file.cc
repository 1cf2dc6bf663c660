#include "cli/follow/late_file.h"

namespace th::follow {

Result<> check_late_file(const Schema& schema, const load::CheckedFile& late, const load::CheckedFile& newer,
                         std::uint64_t sent_rows) {
  RowHasher hasher(schema, kMaxColumns);
  std::vector<std::uint64_t> keys;
  TH_TRY(late.visit(late.rows(), [&](const ReadRow& row) { keys.push_back(hasher.hash_of(row)); }));
  std::ranges::sort(keys);
  std::uint64_t undone = 0;
  TH_TRY(newer.visit(sent_rows, [&](const ReadRow& row) {
    if (std::ranges::binary_search(keys, hasher.hash_of(row))) ++undone;
  }));
  if (undone == 0) return {};
  return fail(
      Code::conflict, "ambiguous_source",
      "{}: it is older than {}, which is loaded, and would replace {} of that file's rows. If it should, `touch` "
      "it. Otherwise move it out of the folder, and `tallyhost load --on-conflict=skip` adds its other rows",
      late.path(), newer.path(), undone);
}

}  // namespace th::follow
